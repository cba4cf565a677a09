# The log and the saves on their way to files

## The problem

In a profile of the crowd's benchmark at 84,000 trades/s, the nodes were busy for 79 of 100 points, and a point is about 2 µs of a trade. The files took these.

| Work | Points | Of which new pages |
|---|---|---|
| Blocks for new drafts | 1.9 | All |
| The log's rounds | 1.8 | |
| Collection of packs | 1.7 | 0.9 |
| Appending entries | 1.0 | |
| Writing saves to drafts | 1.0 | |
| Saves that a flush writes again | 0.5 | 0.2 |

**One change is kept. It ends the longest bursts, and saves no CPU.** Two more were built and taken out, and AIO was measured and not built.

**One node** below is a node without replicas, with 15 shards, 209 realms of 50 players and 40,000 trades/s. That is a node's share of the crowd's benchmark at 120,000. Its files were in memory. Other work crowded the machine throughout, so bytes and shares of a profile mean something, and the p99s did not.

## What a node writes

| One node, from 40 to 60 s | MiB/s | Bytes a trade |
|---|---|---|
| Drafts | 68 | 1,780 |
| Collection | 13 | 340 |
| The log's records; their padding | 11; 4 | 280; 110 |
| Saves written again by flushes | 7.5 | 200 |
| Rows | 3 | 85 |

A round is three system calls: the write, the sync, and the `statx` that finds the segment in its folder. A batch of saves is two. With five nodes at 54,000 trades/s, each made 2,000 rounds a second, of 17 µs. Of those, 38% had under 1 KB, and 7% only marks.

**New pages belong to a node's first half minute.** Its files grew by 1.5 GB from the fifth second to the thirtieth, until the log had reached its cap, and then by 6 MB/s. After that, drafts and segments are written over spares, and new pages take 0.4% of that node's CPU. They come back while a peer is away and the log stretches.

## Blocks in brief steps (kept)

On `tmpfs`, one `fallocate` of 16 MiB kept its core for 2 to 10 ms, and for up to 58 in the large profile. A seated loop waits behind it. Now the steps follow the CPU that they take, and the core is offered in between.

| 16 MiB, twice 20 times | Calls | CPU, ms | The longest call |
|---|---|---|---|
| `tmpfs`, at once | 1 | 7.5, 7.0 | 9.6, 7.9 |
| `tmpfs`, in steps | 45 | 7.8, 8.0 | **0.5, 0.6** |
| ext4, at once | 1 | 0.07, 0.05 | 0.2, 0.1 |
| ext4, in steps | 1, after the first file | 0.05, 0.05 | 0.1, 0.1 |

With five nodes at 48,000/s, drafts' allocations kept a core for over 4 ms 28 times in 4 s before, and never after. The trades' p99 was 16.2 and 11.8 ms, in one run each, which proves nothing. The second build also had the two changes below. In a later run the machine was out of memory, and 8 such stretches came back.

**Wrong guesses.**
- I first let it give way as a job does, with 100 ms in hand, and left it with the log's keeper. Drafts ran out: by the fifth second they had taken 369 MiB, against 605. Entries were then logged whole, so the keeper had more segments to fill with zeros, and still less time for drafts. That run had a p99 of 69 ms. Now it gives way for at most twice as long as it works, and drafts have a goroutine of their own. They then took 667.
- Steps by the wall clock would shrink on a disk that is slow to answer, and so wait for it 256 times. They go by the thread's CPU, less the least that any call has cost.

## Holding the packs that the log still has (not kept)

The log keeps its name for a draft for about 20 s at this rate. Until then, collecting that pack frees nothing, and neither does a flush that copies the live values out of it. The commit "Copy no values out of a draft while the log still has it" waited with both, for up to 30 s.

| One node, from 40 to 60 s | Without | With |
|---|---|---|
| Collection, and saves written again by flushes, MiB/s | 13.0 and 7.5 | 9.9 and 0.3 |
| Their share of the node's CPU | 4.2% | 3.2% |
| Bytes a trade, over the run | 2,846 | 2,545 |
| All files, MiB | 3,679 | 3,761 |
| **The shards' files, MiB** | **1,111** | **1,734** |

That is about 0.4 points of the crowd's profile, and more in a node's first 20 s, when it collects nothing. I had expected collection to vanish. But a sixth of the saves are a visit's last, and outlive the log.

It gains only where most saves die within seconds, and a node has few GB of them. At Kestrel's size the allowed waste exceeds the whole log, so young packs should not be chosen anyway; I did not run that. Where it gains, every snapshot and backup carries three fifths more, and `bench` would see databases that grow. So it is out.

## Spares that fit (not kept)

A pack is padded to its spare's length, or lengthens a short one, so files only grow. I expected them to become too long for any pack, while small ones are made anew. The commit "Give a pack no spare that is too short for it" refused short spares. One node then gave new blocks to 239 MiB in 20 s, against 142, and from 40 to 85 s its files grew by 199 MiB against 177. It had looked good only beside the holding.

## The kernel's AIO (not built)

A C program wrote 8 KiB over old blocks, with direct I/O, 300 µs apart. It took turns between `pwrite` with `fdatasync`, and `io_submit` with `RWF_DSYNC` and an `eventfd`, three times 1,000 each. Times are in µs.

| | In the call, p50 | Until durable, p50 | Its p99 | The thread's CPU |
|---|---|---|---|---|
| Memory, as today | 3.3 to 3.4 | 3 | 7 to 17 | 4.3 to 5.2 |
| Memory, AIO | 3.7 to 5.4 | 5 to 7 | 12 to 13 | 6.1 to 7.9 |
| ext4, as today | 197 to 210 | 197 to 210 | 396 to 451 | 59 to 62 |
| ext4, AIO | 27 to 32 | 205 to 332 | **4,170 to 5,621** | 45 to 55 |

- **In memory it can only lose.** `io_submit` does the write itself. The rounds' writes and syncs are 0.6 points in all.
- **On a disk the bound is about one point.** With four nodes at 24,000/s there, the rounds' writes and syncs were 3.6 of 58 busy points. AIO saved at most a quarter of that CPU, and a kernel worker, which the table leaves out, does the sync instead. Another loop already carries on while one waits for the disk.
- Its p99 was ten times as long. I take that for the worker's wait for a core.
- `io_destroy` took 52 and 77 ms. That is the delay which had kept a killed node's sockets open.

## What stands in the way

| Left | Points | Why it stays |
|---|---|---|
| `statx` after each sync, nearly all in walking the path | 0.65 | It proves that a start would find the segment before anything is confirmed. A look at the open file, or `inotify`, would miss a mount over the folder |
| A log that keeps only unabsorbed entries while all chains are whole | A third of the first half minute's new pages, by my estimate | It gains nothing later, and leaves less to repair a copy from |
| Rounds with only marks | 0.1 | A later mark would leave damage to a value looking like a torn end for longer |
| Checksums | 0.65 | A member checks a save once for its entry, and once for its block, which has the key too |
| `memmove` | 2.0 | Under 0.1 of it is on the way to files |
