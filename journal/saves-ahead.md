# Sending saves ahead of their commit

**Superseded.** Sending saves ahead [made them fail on a stalling disk](bugs/saves-fail-on-slow-disk.md), and was removed.

## The problem
Saves set the trades' p99. In memory at 140,000 trades/s it was 7.0 ms with them and 4.1 without. On a disk each shard's trades waited for the
sync of its last save on the slowest of three members, and the log's own syncs waited behind those bytes in the [device's one queue](write-once.md#what-the-device-does).
Pacing the drafts alone had made that worse on a busy disk (22.5 ms against 12.0), since trades were waiting for them.

## How it was measured
Three nodes of 4 cores share one disk of an idle AMD machine, with 300 realms and lasting saves. A throwaway switched settings every 0.7 s, in
random order. A figure is the median of the turns' p99s in ms, which flatters, and each cell has three runs. **Compare only within a row.**
Some hosts' disks stalled by themselves for seconds. Those runs are in brackets.

## The bound, before building
| Trades/s | As it was | No entry waits for its values; one writer for the node | Saves go to a bare process beside each node | No saves |
|---|---|---|---|---|
| Disk, 60,000 | 6.2, 6.2, 6.7 | 6.7, 6.3, 6.1 | 5.5, 5.9, 6.1 | 7.0, 6.0, 6.1 |
| Disk, 100,000 | 9.9, (47), 9.5 | 8.3, (15), 8.7 | 7.4, (7.3), 8.3 | 6.5, (14), 7.3 |
| Disk, 140,000 | 14.4, 21, 16.4 | 10.1, 18.6, 10.4 | 9.3, 10.9, 9.6 | 7.4, 8.1, 6.7 |
| Twelve nodes in memory, 70,000 | 13.4, 9.0, 7.5 | 10.3, 10.9, 7.0 | 13.3, 10.5, 7.6 | 10.1, 7.6, 6.2 |

That is 1.35 to 1.45 times the rate at 10 ms on a disk, and nothing on the wide cluster in memory. So I built it.
**The bound was too kind.** Half of its turns had no saves, so flushes, collection and discards ran at half their rate in all of them.

## The ways
| Way | Verdict |
|---|---|
| One file of values for the node, copied into packs later | Not built. It writes each save twice, 12,400 bytes a trade against 7,900, and these disks are short of bandwidth |
| That file as the tables of one database for the node | Not built, for [the earlier reasons](write-once.md#the-ways) |
| A record that stages a value, and a later one that commits it | Not built. Staged values become state, for snapshots, recovery and expiry to carry |
| Name a value in its pack by when it was sent, and not by its version | Not built. The change feed finds values, and keeps packs, by version |
| **A parcel that the chain knows nothing of, written to the shard's draft as blocks with no key** | Kept |

The obstacle had been that a block begins with its key, which has the version, which is not known before the call runs. Pebble's *value blocks* have no key.
They are meant for old versions of a row, but its reader follows any row's handle. So the flush appends the keys, and names, packs and collection stay as they were.
Pebble's check of a table's checksums leaves value blocks out, so ours reads them itself.

The chain's rules did not change either. A member fills an entry's gaps before the chain sees it, and one that lacks a parcel asks for the entry again.
So a parcel needs no resends, no place in a snapshot and no recovery. A slow member could have made each save cost two writes, just when its disk is short.
Instead, an entry that comes before its parcel's sync makes its ticket wait for that same write.

"One paced file" became one writer at a time for the node's drafts. A shard waits 10 ms for its turn and then goes ahead, so a disk with slow syncs still gets several at once.

## What it gains by itself
| Trades/s | Not sent ahead | Sent ahead | The same, with no turns | The same, with no discards (a bound) |
|---|---|---|---|---|
| Disk, 80,000 | 9.1, 10.2, (213) | 8.5, 9.2, (162) | 11.7, 19.3, (188) | **6.7, 6.9,** (182) |
| Disk, 120,000 | 19.6, 22.5, (41) | 24.9, 12.2, (21) | 15.8, 10.8, (72) | 15.9, 9.9, (55) |
| Disk, 50,000, in waves of saves (all turns together) | 18.9, (143), 21.2 | **13.9,** (89), **14.1** | 15.4, (72), 17.9 | |
| Another, slow disk, 110,000 | (314), 37, 15.6 | (201), 23, 14.8 | (225), 12.0, 13.3 | |
| Memory, 170,000 | 23.5, 6.1, 12.0 | 6.5, 7.5, 5.6 | | |
| Memory, 220,000 | 15.9, 8.6, 12.1 | 30.6, 28.1, 8.4 | | |

**It gains about a tenth of the p99 in steady traffic, and a third in waves. That is far less than the bound.** In memory nothing shows. It costs about 3% more CPU,
and a save's p99 rose from about 27 ms to 35. Turns help below the disk's limit, and not above it.

**A stream of their own is not built.** Parcels share the link with entries. The bound gives such a stream up to 0.7 ms of the median at 140,000/s, but that column also
lacked the head's SHA-256 and two copies of each save. A second stream would need its own signs of life.

## Discards
My wrong guess was that they came last. In the table they are worth more than sending ahead. One node at 3,000 saves a second, in memory, with each cut counted:

| Freed, in MB/s (requests a second) | Before | After |
|---|---|---|
| The ends of drafts | 18.5 (25) | 3.3 (3.7) |
| Blocks that a spare was given beyond its end, and never used | 3.9 (2.1) | 0 (0.1) |
| Tables of merges and collection | 1.6 (2.6) | 2.8 (3.4) |
| Spares that nobody took, in one burst | 0 | 7.5 (7.4) |

- **A flush that is near begins where a draft ends.** An earlier prototype put flushes off until then, which needs a second limit for each of the three that ask for one. Going early needs none. Merges rose from 230 to 330 bytes a trade.
- **A pack that nearly fills its file is padded before its footer.** Padding half a draft would spend half of the waste that collection allows.

## The smaller changes
The first four figures are those of their prototypes on release 0.5.0. I did not time the shipped forms one by one.

| Change | Its own gain |
|---|---|
| Only the inode number is asked for after a sync | A round's median fell from 0.45 to 0.37 ms, and the p99 at 90,000/s on a disk from 9.0 to 8.2 |
| The collector asks a list in memory whether a save lives | 4.5% of the CPU in memory |
| Drafts stay open, and are written with no copy | 3% |
| [No clock](rounds.md) between few nodes | The median at 90,000/s on a disk fell from 4.3 to 3.2 ms |
| The sender borrows parts of 128 KiB or more | At most the 1.5% that its copies took in the profile. Each borrowed part is a write of its own, which suits TLS. `writev` would spare the smaller copies only without it |
| The pace of saves follows a rise in small writes at once | Not timed. Before, saves had a p99 of 60 to 89 ms after a step in the rate |

## Collection that falls behind
On one full core with 150 MB/s of saves the databases grew to 3.8 and 4.3 times the live data in 55 s. The collector gave way to calls after every look-up, whatever its debt.
Look-ups are now work of its class, and most are answered from memory. The same run then stayed at 1.55 or less.

If it still falls behind, heads take fewer saves. Holding flushes back, as merges do, would stop the trades too. A fixed low rate would refuse saves after every great
deletion, so the rate follows what collection frees. A node slows only its own heads, so a follower that alone is behind gets two thirds of its saves as before.

## Against the targets
The runs, which [later ones](one-lane.md#against-the-targets) have replaced in the manual, compare 70dad0d with 8cc9088a, which has all other changes of that time too. They lasted 5 to 12 s, where 120 were asked for, and all passed their audits.
Rates at a p99 of 10 ms are interpolated between the two that were tried.

| Case | Target | Found |
|---|---|---|
| Three nodes on a disk | Twice | **About 1.2 times:** 88,000 against 75,000 |
| The same in memory | 1.5 times | **No gain.** At 170,000/s a trade takes a fifth more CPU, and the p99 is worse |
| A save for every 8 trades, on a disk | Twice | **About 1.5 times:** 26,000 against 16,500 |
| The trades' p99 in waves, over that between them | 1.3 | **1.34, 1.58, 1.25,** against 1.47, 1.58, 1.67 |

**All four are missed.** On the disk the bytes are as before, 8,000 a trade, and the bare sync's own p99 was 3 to 8 ms wherever a rate failed. So three nodes fill their one device, whoever waits for it.
The gain in p99 of the fewer discards was not timed by itself, only its bound.

What I would try next:
- **A clock that returns as the cores fill.** In memory the turns showed no cost of parcels, so I take the lost CPU to be that of having no clock. That is not measured.
- **A longer wait for spares under load.** Spares that nobody took are now half of the discards.
- **A stream for parcels, and a large save's SHA-256 outside its shard's step,** for the waves.

The throwaways are patches in commit 1110ba71, each named for the commit that it applies to.

## Removed
It [made saves fail on a stalling disk](bugs/saves-fail-on-slow-disk.md), and is gone.
