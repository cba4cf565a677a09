# Memory under overload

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

## Large values still pass the budget

The same cluster, with `bench mix --realms 200 --players 200 --saves 0.2 --rate 50000`:

| Highest resident size, MiB | Before | After |
|---|---|---|
| No fault | 276 | 260 |
| One node stopped | 350 | 369 |

Every limit is per replica and lets one frame or entry of any size through. With 40 replicas and values of 1 MiB that is many times the shares, and an entry is in memory as a frame, in a round of the log and in a link's queue. In a build with cgo, mappings that look like C's heaps also held about 35 MiB, and the tables had 89 MiB of a planned 81.

A bound needs one allowance for the whole node, for what heads take beyond their shares. It was not built: a chain that cannot commit would keep its part, and so stop the large writes of healthy chains. That needs a design and fault tests of its own.
