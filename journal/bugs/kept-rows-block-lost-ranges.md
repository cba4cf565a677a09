# Kept rows block `open-lost-ranges`, even if there are none

Area: resharding. State: open.

**Found by** a model tester.

**How it showed.** In a cluster that had once been rebuilt, a shard lost all its disks. It then had an alarm for rows of a range that it had given away, although it was empty, and `open-lost-ranges` and `reshard` were refused until a `discard`. After a later rebuild, a plain `reshard` can raise the same alarm. Release 0.8.0 keeps no such rows, and so lacks this.

**Cause,** as read. `erasable` goes by ranges and not by rows, and `busyWith` stops every command while any shard keeps some.

**Why it stays for now.** The status names the way out, and without the kept rows acknowledged writes were erased. Not tried: let an erasure go on until it meets a row. There is no test yet.
