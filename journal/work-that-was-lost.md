# Work that was lost, and a steadier CI

Two long attempts at the speed targets were built on 7955cc45. CI failed on each, and their commits no longer exist. The product went on from 7955cc45, under a rule of no redesigns. This entry keeps what is still known of those attempts, and what was done so that CI does not cost the work again.

## What the lost code had shown

These figures are from notes and from memory. **No existing commit reproduces them,** so they are leads and not results.

| Design | What it had reached | Today |
|---|---|---|
| Small calls in sealed UDP datagrams after DTLS 1.3's record layer, log writes by the kernel's AIO, guests' votes from the tail, and reads held for a common confirmation | Crowd scores of 120,000, 120,000 and 110,000 in steps of 10 s. Two minutes at 110,000 did not hold in every 10 s. Trades between realms had a p99 of 9 ms at 40,000/s | [Datagrams](datagrams.md) and [the tail's votes](the-tail-sends.md) are built again. [AIO](bytes-to-files.md) and [a common confirmation](pace-of-a-crowd.md#confirmations-not-built) were measured, and would not pay |
| Saves that stay in their drafts, longer distances between flushes, and parallel look-ups in the collector | Cold scores of 40,000, 40,000 and 50,000 | [Other causes](thirty-times-the-memory.md) were found this time, and few saves missed their drafts |
| A log that is hedged on a second drive | Built, with one exception: a second folder that was rolled back by under half a second went unnoticed | Not rebuilt. Every slow sync still reaches the caller |
| Garbage collections at common moments | No gain of its own on record | Built again, [measured, and deleted](stalls.md) |
| An import that compares two clusters' runs of one ID | Broken three times by model testers | [Not built](bounds-for-every-shard.md) |
| A limit on a certificate's calls, and a command that rewrites a node's files | Built | Not rebuilt |

They had prices too. With AIO, a killed node's sockets closed 60 ms later. One waiting caller paid 20 to 40 µs more. On 120 machines the rate without failed calls was set by a few weak hosts, with or without datagrams.

## Why CI failed

The first failure was [a real race](bugs/facts-in-four-writes.md), which is fixed again. The second came after 483 s, and its output was not kept. **Its cause is not known.** The likeliest is the disk: on a fresh machine the tests of 7955cc45 took 46 GB at their peak, and such machines have had as little as 53 free.

| Change | Its own effect |
|---|---|
| The tests of damage give each process a disk of 4 GiB. A log takes an eighth of the free space while a peer is away, so two of them had grown to 13 GB each | That package's peak fell from about 30 GB to 8 |
| The linters run before any cluster does | Not timed by itself |
| The store's race pass beside the clusters that have the detector | **Undone.** At a load of 340 one wait of the store's tests passed its minute. That is most likely a flush, which takes 5 s of CPU there; 50 repeats on a calmer machine passed |

The whole suite also ran on nine busy cores beside other work. That found [a lifetime that began too early](bugs/lifetime-from-a-stale-clock.md), which would have failed CI now and then.

CI still takes longer than its aim of 12 minutes. Overlapping its groups is what made it fail, so steadiness was chosen.

## One more review

A model that had not written it read the simulator's new excuse, `waitsOutTrace`. It is wider, with the product. It needs a gap, that one message, and a use with guests that ended under a minute before the call began. It excuses only a refusal.
