# Resends fed their own queue

Area: failover and repair. State: fixed with a limit.

**Found by** the run on 120 machines, where the shards of one link stood for 10 to 20 s while they were open and no node was down. Release 0.5.0 has the same rule.

**Cause.** A successor that lacks an entry, or a new epoch's table, asks once in each tick. Each request had the predecessor send everything from there again. On a link with a queue of a second that is 20 copies of each shard's window, which lengthen the queue, up to its 64 MiB. Reads' confirmations wait in it too. Bytes keep coming, so nobody reports a cut.

The first guesses were a convoy of holds, and a dead link. Both links had met a short overload with a change of epoch: one node had half its CPU stolen, and the other sent a snapshot at 90 MB/s to the same peer. The logs cannot show the copies, so that this was their cause is inferred.

**Fix.** A query follows each resend on the same stream. The same request is passed over until the successor has confirmed that query, since it was made before the answer could arrive. No message has changed, so it works with older peers. A back-off at the successor would still send five or six copies.

Three nodes took 800 trades and 100 saves a second for 30 s. One node's port had 64 Mbit/s, of which the load needs 42, but only 24 for four seconds. Another node was paused for the last two of those.

| In turn | Failed calls | The trades' median, ms | Longest wait of a trade, s | MB through that port |
|---|---|---|---|---|
| Before | 51,459; 45,486 | Timed out; 2,376 | 10.1; 10.1 | 317; 330 |
| After | 471; 101 | 2.2; 1.8 | 7.8; 5.6 | 153; 153 |

**Left.** Each new epoch still sends a window once or twice, behind the old epoch's bytes.

**Copies.** They used the system's BBR beside the streams' CUBIC, and took no notice of their path. Four nodes shared 400 Mbit/s with a deep buffer, and one was drained under 800 trades/s. Each build ran twice, on a crowded machine.

| Copies use | The trades' median, ms | Longest wait, ms | The drain, s |
|---|---|---|---|
| BBR | 100, 102 | 587, 447 | 10, 10 |
| CUBIC | 141, 121 | 565, 436 | 11, 11 |
| **CUBIC, and pause while their round trips are over 20 ms longer than the quickest** | 81, 74 | 301, 204 | 12, 11 |

So CUBIC alone is a loss there. It is meant for shallow buffers, where BBR ignores the losses that it causes, and I did not try those. A pause of at most 50 ms, in one run, only matched BBR. A path that others keep full slows a copy to about 1 MB/s.

On 120 machines under load, copies did not crawl. Without the pause, 311 snapshots took a median of 10.5 s and at most 46. With it, 44 took 9.8 s and at most 21. These are two runs with different faults and about as much data, and the logs do not give each copy's size.

The pause was at first as long for a small write as for a whole piece. So each file's header cost one, and the least `--copy-rate` would have left 20 kB/s. It now follows the bytes.

**Test.** `TestEntriesAreResentOnceForEachLossHoweverLongTheirWay` saw 21 copies without the fix. `TestACopyYieldsToAQueueButKeepsAMegabyteASecond` covers the pause, but not the reading of the round trips.
