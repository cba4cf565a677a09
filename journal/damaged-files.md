# Damaged files: what proves a loss

## The problem

One flipped bit at the end of Pebble's manifest reopened a shard a flush earlier. With the other two disks empty, gold read 100 instead of 1,000, and Pebble deleted the newer table. Every file had a checksum, but no file said how far another had come, so a file that had only lost its end looked sound.

## Who remembers how far a database had come

| Option | Why not, or why |
|---|---|
| Parse the manifest strictly | A bad last record is also what a loss of power leaves. It does not find an older copy either |
| A file with the position in the shard's folder | Two more syncs for each flush, and it goes back together with an older `shards/` |
| A record in the log (chosen) | It rides on a round, and is ordered before whatever drops the entries |

The first plan was to call any database below the recorded position damaged. That would strand a last copy whose log can still replay the difference, as 0.2.0 does. So the test is against the *floor*: the highest recorded entry that the log lacks.

The second plan let the record fall when a damaged database reopens at zero. A crash before the `damaged` file is synced would then forget the proof. The reach now falls only when a history forks below it.

## Who remembers how far the log had come

I first meant to call a database that is ahead of its log proof of an old log. A snapshot puts it there rightly, and so do folders of 0.2.0. Putting the place in `identity` needs two syncs each time, so it could be written only rarely. A witness is a lower bound, and so needs no sync at all: a goroutine overwrites 512 bytes at most every 50 ms. Rounds of marks do not move it, so a copy of an idle node's folder is consistent.

## What the sweep found

On 0.2.0 the sweep gave five older answers: three from an older `log/` or newest segment, and two from a manifest. Nine unreadable blocks stopped the node.

Those two from the manifest outlived the reach, which I had not expected. After a restart, Pebble's manifest is a list of the tables and then a second record with the last sequence number. Without the second, our look-ups, which read the tables directly, saw the newest position, while Pebble's scans overlooked the same tables. An opening now compares the tables' sequence numbers with the manifest's.

A damaged `identity` gave no wrong answer, but cost the whole folder, so there is now a copy.

## Unreadable blocks

For a database, `EIO` on a file that was opened for reading is corruption. It leaves no `damaged` file: a passing error on every replica would otherwise leave nothing but `accept-loss`.

For the log, 0.2.0 stopped the node and forgot its runs. Keeping that verdict without the stop would have cost the node its word for every shard at its next start, perhaps weeks later. A loss now raises the shard's reach, so the floor does the rest.

My first version only took the entries out of the replica's ledger. Once the simulator lost entries too, 9 of 20,000 seeds failed, one of them through the checker's own fault. A damaged replica that was made head before the service had heard opened its epoch below committed entries, and a snapshot cleared the damage while an acknowledged entry was still missing. Having such a head take no part failed as well, since an installation under way can mend it. It now opens after all that it has pledged. 150,000 seeds pass.

The tests inject the error. On a real btrfs whose image was altered while it was unmounted, 0.2.0 did not start, and this code started, met the bad table in `catena verify` and rebuilt the replica.

## Large sectors

Falling back to the page cache above 4 KiB would have been shorter, but gives up direct I/O on the newest disks. The log asks `statx` for each file's alignment. On a loop device with sectors of 16 KiB and XFS, 0.2.0 fails its first write with `EINVAL`.
