# Memory under overload

**Superseded in part.** The separate rules for each overload gave way to [one ledger](ledger.md).

## Too many threads, too many merges

At half of the peak, the cold trial of `disk-stall` collapsed 40 s into its long stall, and passed its budget. Six nodes of 256 MiB shared 20 cores.
I guessed at compaction: the shards fill at one rate, so some 40 merges fell due together, and took a quarter of the profile. The collector and its write barriers took more.

| Single runs; each change is added to those above | Trades/s | p99 of the other chains in the stall, ms | Trades failed | Highest resident size, MiB |
|---|---|---|---|---|
| None | 207,000; 219,000 | 442; 295 | 149,000; 240,000 | 258; 265 |
| A node's databases take turns to compact, and a small log has smaller segments (c272885) | 162,000 | 11 | 0 | 224 |
| The same | 215,000 | 918 | 1,001,000 | 273 |
| At most one scheduler thread for each 64 MiB (aa93529) | 215,000 | 24 | 0 | 226 |

The second row nearly fooled me: that run had measured a lower peak, and so offered less. At the old rate the change alone was no cure, and perhaps worse. The cause was
that each node ran 20 scheduler threads, each with its own spans, pooled buffers and flush. The heap had no room left, and was collected 35 times a second; with 4 it is 6 times.
I kept the turns, which bound the merges' buffers, but did not measure the last row without them. The cold benchmark showed no loss: 215,000 and 231,000 trades/s, against 217,000 and 184,000 before.

I measured that later, with `disk-stall --trial cold --rate 80000` on 7 cores, once each, and found no gain. With the turns the whole run had a p99 of 39 ms and 223 MiB; without them 33 ms and 224 MiB. They stay, since a merge of large values holds tens of MB.

## Twice the peak

After that, `torture disk-stall --trial cold --rate 400000` ended with two nodes of 256 MiB at 267 and 271 MiB, on 20 cores. The figures below are from 8 cores, with the data in tmpfs, and are single runs unless a range is given.

### What grew

The reproduction: `catena up --nodes 6 --shards 80 --memory 1536MiB --node-cores 4`, and `bench trade --realms 5000 --players 2000 --rate 300000`, with one node stopped for 15 s. The heap's goal was about 90 MiB. The profiles showed 87 MiB in use, so the collector never rested.

| Part | Before, MiB | After | Cause and change |
|---|---|---|---|
| The log's buffers | 16 | 8 | A spill loaded a whole segment, however far it had overrun its size. It now loads at most the planned size, and reads the rest from the file. A round kept a buffer of 4 MiB, and now keeps an eighth of its segment |
| The overlay | 13 | 9 | A change takes about 144 bytes, several times its payload, and only the payload counted. The overlay now counts against the head's window, and the pool drops layers that are far too large |
| All in use | 87 | 68 | Also, a batch was 128 KiB beside a share of 170 KiB. It is now a quarter of the share |
| Collections a second | 20 | 8 | |
| Highest resident size | 245 | 227 | |

The parts are means of five profiles of one node. The changes were measured together, not one by one. The reproduction came near the budget but did not pass it. The scenario itself failed before the changes, at just over 256 MiB, and peaked at 227 MiB with them.

| Speed, old and new in turn, trades/s | Before | After |
|---|---|---|
| `--memory 20GiB`, `trade --in-flight 65536` | 780, 728 and 712 thousand | 755, 751 and 730 |
| `--nodes 3 --shards 6 --memory 768MiB`, `trade --realms 3000` | 155, 144, 149 and 139 thousand | 123, 154, 152 and 140 |

The run of 123 thousand is unexplained.

## Large values passed the budget

The same cluster, with `bench mix --realms 200 --players 200 --saves 0.2 --rate 50000`:

| Highest resident size, MiB | Before | After |
|---|---|---|
| No fault | 276 | 260 |
| One node stopped | 350 | 369 |

Every limit is per replica and lets one frame or entry of any size through. With 40 replicas and values of 1 MiB that is many times the shares, and an entry is in memory as a frame, in a round of the log and in a link's queue. In a build with cgo, mappings that look like C's heaps also held about 35 MiB, and the tables had 89 MiB of a planned 81.

### What held the memory

I expected frames and entries, and they were about a third. The profiles are of a build without cgo, so that Pebble's blocks show, on 7 cores with the data in tmpfs. Each cell is the mean and the highest of about 60 profiles of one run, in MB, with a node stopped for 7 s.

| Part | Before | Large writes take turns | And the rest |
|---|---|---|---|
| Frames from clients and peers | 17, 30 | 16, 24 | 17, 29 |
| The log's buffers | 13, 37 | 12, 41 | 11, 17 |
| Links' buffers | 13, 17 | 12, 17 | 3, 9 |
| Blocks that scans hold | 16, 46 | 7, 13 | 6, 14 |
| Blocks that merges hold | 4, 28 | 7, 29 | 10, 32 |
| All in use | 94, 167 | 85, 134 | 77, 99 |
| Highest resident size, MiB | 299 | 274 | 236 |

The turns alone were no cure. The rest was four changes, measured together:

- A round of the log refers to a large payload instead of copying it into a buffer that doubles.
- Joiners fetch on credit without a turn, so when a node returned all 40 could fetch at once. The node now has a few slots for that.
- Each link kept two idle buffers of up to 2 MiB.
- The heap borrows the tables' room, and looked every 250 ms, in which large values fill the tables. That gave a peak of 253 MiB in the first seconds, before any fault. It now looks every 25 ms.

| `bench mix` as above, four runs each: two with cgo and two without | Before | After |
|---|---|---|
| Highest resident size with no fault, MiB | 259 to 289 | 236 to 244 |
| With one node stopped | 284 to 307 | 243 to 249 |
| Saves a second, all eight runs | 1,500 to 2,000 | 4,400 to 5,000 |

The trial `large-values` of `overload` reached 325 to 368 MiB before, and 232 to 243 after, full and short. `trade --in-flight 65536` with `--memory 20GiB`, in turn: 853, 786 and 807 thousand trades/s before, and 802, 803 and 821 after. The log's writing in pieces was not timed on a real disk.

### Options

| Option | Verdict |
|---|---|
| Refuse a large write whenever the allowance is used up | Not built. The client would send the megabyte again every few milliseconds, and a client that was just served would always win. A line keeps the order |
| Keep waiting entries only in the log | Not built. After a failover every chain reads its entry back at once, so the peak is the same unless those reads take turns too, and then members wait for each other |
| A frame is large if it exceeds the share | Wrong: a frame of small trades can have 256 KiB, twice the least share. Frames are split by the size of their calls |
| Return memory to the system when C's heap grows | No gain: 247 to 273 MiB against 257 to 268. Dropped |
| A fixed threshold for `mmap` in C's allocator | 237 and 245 MiB against 249 and 256. It needs C code, and releases have no cgo |

### What remains

A large value is a block of its own, and a merge, a scan and a checksum each hold a block of every layer of level 0. Four writers for each shard, each writing 1 MiB twelve times, still took nodes to 360 MiB, with 60 MB in two merges. One value of 4 MiB for each shard, three times, took them to 386 MiB, against 484 before. Eight checksums at once passed the budget after far fewer writes, which is why the trial writes only three values to each shard.

A change to the store came after the figures above. Layers with large values count for up to four in `gate`, so that they are merged at 6 and stall at 10; one such merge runs at a time; and a small node computes one checksum at a time.

| Values written to each shard; highest resident size, MiB | Without it, cgo | With it, cgo | With it, no cgo |
|---|---|---|---|
| 48 of 1 MiB, 40 replicas a node | 325 | 237, 239 | 233, 234 |
| 24 of 1 MiB, 80 replicas | 346 | 250, 261 | 232 |
| 12 of 4 MiB, 40 replicas | | 345 | 272 |

It has a price in the overloaded `bench mix`: the reads' median wait was 380 and 720 ms, against about 100. It was kept: a node that passes its budget may be killed, and the price falls only on a small node that is overloaded with large values.

## A damaged block took a node past its budget

At b48d96b, `mixed --seed 4` ended with one node of seven at 316 MiB of 256. The scenario kept only each node's highest size, so it gave no time and no cause. It now says when a node passes its budget, and keeps a heap profile.

The seed alone did not bring it back: the same build stayed at 234 MiB for 11 minutes, at 231 for the full 30, and at 231 with seed 6. So I built a node that saved a profile at each new height of its live heap, and a scenario with little but flipped bits, stalls and drains. After five minutes one node's live heap grew by 2 MB a second, to 100 MB. Half was chunks of its peers' streams. A replica there had been found damaged, and its snapshot, normally a matter of 2 s, was installed after 47. The log of the failed run had such a replica too, whose snapshot was not installed in 22 s. A dump of goroutines, taken whenever a replica was held up for 2 s, showed the first of these links, and reading the code gave the others:

| Link | Change |
|---|---|
| When a block fails its checksum, Pebble looks for the flipped bit. It tries each bit of the first 40 KiB, with a checksum of the whole block. By my arithmetic, not timed, that is milliseconds for a block of rows, but up to tens of seconds for a filter or a large value, in each reader that meets it | The file system checks any read of 16 KiB or more first, since that is always one block. Pebble has no switch for the search |
| A database closes only after its readers and its compaction have ended. The replica's goroutine waits for that to install a snapshot, and holds up its chain | The search is gone, and a compaction is abandoned |
| The stalled chain repeats a few bytes each tick. Each message in the inbox was a slice of a 256 KiB chunk, and kept all of it. The limit counted only the few bytes. So one replica kept nearly everything that its links had carried for other chains | A replica that has missed a tick, or whose entries have waited for one, gets copies. So does a client queue that is 100 ms behind |
| The shard with the most cache must evict first, and only its owner can. While that one waited, no other gave way. In a unit test the tables reached 2.5 to 3 times their limit | A shard frees its cache before it waits, and any shard evicts once the limit is passed by 1/32 |

The new trial `large-block` of `disks` flips a bit in values of 2 MiB, reads them, and then flips bits in every file. One run each, at 200,000 trades/s on 8 cores, which overloads that cluster:

| | b48d96b | With the changes, but for the copies of waiting entries and of client frames |
|---|---|---|
| Highest resident size, MiB | 558, and rising. 308 MB were chunks | 242 |
| Recovery | Not whole after 5 minutes | Whole, with equal checksums |

I cannot prove that this is what happened in the first run, since it left no profile. Its log fits, and the trial fails in the same way. The short form of the trial passes on the old build too, so the unit tests are what guard this in CI.

With all the changes, the full trial reached 252 MiB, beside another cluster. `mixed` passed with seeds 4 and 9, at 235 and 232 MiB. Both ran overloaded, probably because they measured their peak on an idle machine and then shared it. In one run of 200 s each at 433,000 trades/s, b48d96b was overloaded too, and answered 310,000 a second. a2a42d4 answered only 262,000, and was overloaded before any fault. Another cluster ran beside both, so the pair does not say whether the changes are to blame.

The changes seem to have a price where the cores are full, as one would expect of the copies. In `rack-flap --rate 200000`, three runs each in turn, the old build always first:

| | b48d96b | a2a42d4 |
|---|---|---|
| p50 with no fault, ms | 43, 45, 49 | 47, 49, 55 |
| p99 with no fault, ms | 119, 127, 139 | 148, 148, 180 |
| Longest wait in the first flap, s | 1.9, 1.4, 1.6 | 1.3, 1.5, 1.6 |

Alternating runs at 500,000 trades/s showed no clear loss. The cold one gave 187, 198 and 202 thousand trades/s, against 155, 187 and 181. That may come from another change: a database now decides again whether to merge once its turn has come, where it used to merge early.

| Option | Verdict |
|---|---|
| Copy every message | Not built. It adds an allocation to each mark and acknowledgement, to guard against a rare state |
| Count a chunk against the inbox's limit | Not built. Messages would be dropped for other chains' traffic, and resent |
| Close the old database in the background | Not built. The last flush still reads the tables, so they would need a second owner. A quick close does as well, short of a stalled disk |

Wrong guesses: a length read from a damaged table (Pebble bounds it by the file), a segment of the log loaded whole at a restart (it overruns by two segments at most), several snapshots at once, and a reused process ID in the sampler. Flipping bits only near the ends of tables, where the filters are, slowed the old build from 11 rounds to 7 and raised its p99 from 64 to 492 ms, but passed no budget.

## Turns that ran out made a slow node slower

The short trial `large-values` reached 257 MiB once, when the whole test suite shared two cores. I first tried a margin of a sixth of the budget, not an eighth. That gave 236, 238, 240 and 270 MiB, and was dropped.

Profiles showed 13 to 27 MB of entries at a node's heads, whose turns may have 3.4. A turn stopped counting after half a second, so that a chain which cannot commit would not hold up the others. On a starved node every turn took that long. More began, and each took longer still.

Now a stuck head's turn still counts, and one more may begin only while all are stuck. That also left one clock where there had been two. The price is that the other chains' large writes go one at a time while stuck chains fill the allowance.

| Two cores, beside eight busy loops | Before, six runs | After, eight runs |
|---|---|---|
| Highest resident size, MiB | 232, 238, 239, 240, 258, 261 | 231 to 234 |

I thought of a patience that follows the recent turns' times, as TCP's does. It needs an estimate that a long partition would spoil, so I did not build it.

## The simulated disk took the node's memory

`mixed --seed 3` took a node of 256 MiB to 422 MiB at 8f2a1b8 and to 287 at e60f52c. At d587147 and 3a53aaf it stayed at 225. The suspects were the new scans, the gateway's streams and the pooled buffers. Four heap profiles cleared them: 64 to 87% of the live heap was in `faultfs`, which only a build for fault tests has. The run at 8f2a1b8 is not among the four.

A volatile disk keeps what each unsynced change replaced, to put it back at a loss of power. It kept that in the heap. Since a6ec842 a node frees a dead file by truncating it in steps, with no sync, so every such file was read into memory whole. It stayed there until a folder was synced after its removal. A table that is written over a dead one did the same until its own sync. The profiles were all taken after the load had ended, when dead files are freed and little is synced.

The replaced bytes now go to a file without a name (0c2689b). The scenario's budget, load and seed are the same, and so is what a loss of power undoes.

| Option | Verdict |
|---|---|
| Sync a spare after each step | Not built. Real nodes would pay for syncs that only the simulation needs |
| Treat a truncation as durable at once | Not built. It would hide a missing sync after a cut |
| Subtract the kept bytes from the resident size | Not built. They would still take the heap's room from the node |

| `mixed`, single runs on 7 cores of a busy machine | Trades/s offered | Highest resident size, MiB |
|---|---|---|
| Before, seed 3 | 88,000 | 262, with 142 MB of replaced bytes |
| After, seed 3 | 63,000; 150,000 | 225; 227 |
| After, seeds 4 and 5 | 103,000; 60,000 | 224; 224 |

## The parts added up to more than the whole

The promise checker took nodes of 128 MiB to 134.8 with `--moves` and to 130.1 with `--restores`. A node of 143 MiB with 3 GB of Kestrel's players reached 161. A throwaway build logged the runtime's figures and `statm` every 10 ms, and kept a heap profile at each new height. It sampled four times as often as usual.

| At one peak of `--moves`, MiB | |
|---|---|
| The program's mapped file | 32 |
| The tables | 33 |
| The runtime's own tables, stacks, and gaps in spans | 20 |
| Live objects | 38 |
| Garbage and free pages | 4 |

So nothing was hidden. The heap's limit was 47 MiB, and it needed 58 with no garbage at all. The filters, the ledger's 17 floors, the links and the connections may each fill a part of their own, and the only answer to that was to collect 13 times a second.

| Cause | Change |
|---|---|
| The tables kept their peak, most of it cache | The caches give way to the heap's measured need, and free chunks go back to the system |
| A backup's piece of 4 MiB grew by doubling to 8, beside its compressor | It grows only to its limit, which is lower on a small node |
| Each replica kept the lists of its largest burst of reads, at several times the requests' size. That was 12 MB of the 161 MiB | A tick drops the room that is unused, if the node is small |
| With a partition's name of 1 KiB, an entry of 16 kB takes 2 MB in the tables. Shards took such entries together, and far faster than others evicted. Tables of 16 MiB reached 52 | An entry keeps the room that the last ones needed while it is applied, and a budget that has been passed is evicted in larger steps |
| The heap profile keeps a record for each place and size. It passed 4 MiB in about 200 s at the fourfold rate | It stops at 1/32 of the budget |
| Each table takes about 1.2 kB, and a small node's packs have 1 MB | They are merged towards 4 MB once there are more than the memory is meant for |

| Highest resident size, MiB; three crowded cores | Budget | Before | After |
|---|---|---|---|
| `--moves`, seed 1022 | 128 | 134.8; 133.9; 127.3 in a run that I stopped | 113.5 |
| `--restores`, seed 1035 | 128 | 130.1 | 115.0 |
| 3 GB of players | 143 | 161, and the audit timed out | 125; 124 and 126 with merged packs. All audits passed |
| 768 commits of 1,000 counters under long names | 128 | 120 | 128 with only the first three changes; then 109, 103, 103 and 103 |

Except as shown, the changes were measured together. The limit of 200 times the budget in the manual is arithmetic: no run had more than 3 GB.

| Thousand small trades/s for 5 s, 9bd35466 and ea27f341 in turn, on a host that sped up meanwhile | Before | After |
|---|---|---|
| Three nodes of 4 GiB | 574, 815, 886 | 702, 915, 891 |
| Three nodes of 256 MiB | 397, 461, 477, with about 1.5% errors in each | 424, 492, 473, with as many in the last |

Wrong guesses: that the thousands of tables caused the 161 MiB, when they had 3 MB of it; and that chunks on their way to the system made the tables swell.

| Option | Verdict |
|---|---|
| Unmap the program's pages after the start | 6 MiB of 30 stayed away. The system can take those back anyway, so it would mostly improve the figure. Not kept |
| Smaller fixed parts on a small node | Not built. Most loads would lose their cache for good, and some other mix would still add up to more |
| Let unflushed changes give way too | Not built. Flushes would shrink, and one stalled shard could stop the others |
| Leave a swelling entry's room free while it waits in the line | A shard then waited for owners that no longer asked, which a test showed |

## Large values on the least budget

Twelve writers of values up to 4 MiB once took nodes of 128 MiB to 191. Their profiles had no one cause: Pebble's blocks, a flush, a merge, scans and the gateway each hold two to ten values at a time, and the heap has room for about twelve. Since the caches give way, four such writers have reached 117, in one run of 60 s. Twelve were not run again.
