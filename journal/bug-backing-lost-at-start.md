# A restarted node gave its backing up while it waited for its chain

**Found by** the model tester of the core.

**How it showed.** All nodes were killed with 80 MB unflushed, and one came back 20 s late while another program filled the disks. The two early ones deleted their backing. Their flushes then never fitted, and deletes freed nothing in 131 s.

**Cause.** The backing's need counts unapplied and unflushed changes, but not entries that are only in the log. So it is zero until the chain opens, and a surplus goes after 15 s.

**Fix.** None yet, and none was tried. The need could count the log's unabsorbed bytes, or an inherited backing could stay until the replays are flushed.

**Test.** `TestANodeThatWaitsForItsChainKeepsItsBacking` is marked as a known bug. It shows the loss of the backing, in 10 of 10 runs, but not the stuck flush. The lead's earlier tries saw no backing at all, probably because they added up the files' lengths and not their blocks.
