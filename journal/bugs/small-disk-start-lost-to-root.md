# A node did not start on a small ext4 that root had filled

Area: disk space. State: fixed with a limit.

**Found by** the model tester of the operator's tools, as a lead: `freeze` and `thaw` failed once after all nodes had restarted.

**How it showed.** Three nodes ran as an ordinary user on ext4 disks of 256 MiB. Root filled those, and the nodes were killed and started. They logged `waiting for space` and never listened, with most of their reserve left. On 1 GiB they started.

**Cause.** Once [freed blocks go to root](reserve-lost-to-root.md), no file can outgrow a piece of the reserve. A piece is 1/512 of the disk, up to 1 MiB, and a start makes two segments of up to 1 MiB.

**Fix.** The log's first segments, and those of a log on a full disk, are no larger than a piece. Disks of 512 MiB or more see no change. On 150, 256 and 400 MiB, `freeze` and `thaw` then worked after each of two restarts.

**Limit.** Under about 130 MiB, later segments are still larger than a piece, so the log may wait once it has used the first two.

**Test.** `TestALogOpensOnASmallDiskThatRootHasFilled`.
