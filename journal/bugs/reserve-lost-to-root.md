# The reserve freed nothing on an ext4 that root had filled

Area: disk space. State: fixed.

**Found by** the model tester of disks.

**How it showed.** A program of root's filled a default ext4. Nodes that ran as an ordinary user deleted their whole reserve, gained nothing, and could not start.

**Cause.** Freed blocks first make up root's 5%.

**Fix.** If a deleted piece raises the free blocks and not the available ones, no further piece is deleted. A file that finds no space is copied into a file of the reserve, which then takes its name and its descriptor. Each move uses one up, so such file systems also get blanks: 16 KiB ones for a start's small files, and two large ones for a member's Raft log. They cost 512 KiB and 64 KiB a shard, and 32 MiB a member. Holding root's share as well would have been simpler, and would cost 5% of the disk for each process.

On a real ext4 with three nodes, three members and 32 shards, all restarted, served reads and took 150 deletes. Blocks that are freed stay out of reach, so this lasts for about two starts, and tables over 1 MiB [need the backing](backing-lost-to-root.md).

**Test.** `TestTheReserveServesWhereFreedBlocksGoToRoot`.
