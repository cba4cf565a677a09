# Small steps, and a node's garbage under a crowd

## The problem

Under a crowd a replica's step has one to three calls. In a profile of nine nodes at 84,000 trades/s, executing took 7.0% of the samples that were neither idle nor plainly the load's, applying 5.3 and reading 1.7. The store of release 0.8.0 had 7.9, 5.8 and 1.7, on five nodes at 48,000/s. The two clusters differ, so that shows only that the fixes since have added nothing large.

A collection also takes a node's spare CPU, and [holds up all its chains](stalls.md#what-stalled).

The trials had five nodes of 2 cores and 834 clients, on an EPYC whose other cores were crowded. It has no counters for cycles or misses.

**I found no change that takes a measurable part off the store's CPU. The garbage fell by a seventh.**

## Where a step's time goes

No line of the store's code has over 0.3% of the CPU. Nearly every line near that is a first look at some object.

`prefetch.toRead` had 4.4% of the nodes' busy time. Seven tenths of that were for streams and their TLS, which small calls no longer pass. The rest is the rows' index. The time is in the prefetch instruction itself, so I take it that the instruction waits for the page's address. The first touch of a huge page takes milliseconds here, which suggests that the host has small pages under the guest's huge ones. A batch so waits twice, for its slots and for its records, however few they are.

## Tried, and not kept

**Fetching all that a step will use, as it begins.** A throwaway walked from the replica through its chain, its log and its store, and found 250 to 380 lines of memory. It learned which of them a step writes. Each step drew one setting at random, and was timed by the processor's counter. A figure is the mean of 307,000 steps, at 48,000/s on a calm host.

| Fetched first | µs a step |
|---|---|
| Nothing | 10.60 |
| All structs, to read; to write | 10.63; 10.68 |
| Those, and the start of each list | 10.92 |
| The same, with the written lines to write | 10.90 |
| Only the written lines | 10.61 |

I had expected a quarter off. An [earlier trial](cache-misses.md#the-store) of two objects had gained nothing either, and I had blamed its noise. A step that ran on the same core as the replica's last took 9.99 µs, and others 11.32. So keeping every replica on one core would save at most 6% of the steps, or under 2% of all.

| Also tried | Result | Why it is not kept |
|---|---|---|
| A profile-guided build, on half of the nodes and then on the others | User time +1.8%, and the kernel's +4.3 | The method's noise is about 3%, and each change would need a new profile |
| Go's heap moved to huge pages in a running cluster | User time over the kernel's fell by 4 ± 2%, in one run | That is 2.5% of all. Moving took 12 ms for each page and 6 to 9 s in all, with a p99 of 64 ms meanwhile. A heap that is on huge pages from the start would stall a loop at each fresh one |
| The program's code too | −2%, from 3 s | Too short to tell |

## The garbage

With small calls in datagrams, a node made 10 MB/s at 12,000 trades/s of its own. So it collects every 50 to 100 s. No source has over a tenth.

| What changed | Its MB before, in a heap profile |
|---|---|
| A [sampled call](../internal/admin/heat/sampler.go) is one string, and not a list of them | 2.6 of 54. Afterwards 1.0 of 125 |
| A guest's trace is made in working space | 1.6 of 54 |
| A flush uses its lists again (`recycle.Lists`) | 2.9 of 54. Afterwards still 4.2 of 125, while the lists grew |
| Asking whether a key is held allocates nothing | 1.4 of 127, on a node that was behind |
| A spare turn keeps the memory of its place in line | 8.8 of those 127, and 3.5 of 125 |
| A message makes room for all its entries at once | Some of 21 of those 127, and of 6.2 of 125 |
| The log's zeros are shared, and a draft's list is made at its size | 3.8 of 125 |

Together, by the counters of two nodes that each ran both builds at 54,000/s, 10 s left 107 and 89 MB before, and 92 and 77 after. They were not counted one by one.

A message without entries also no longer takes the lock of the log's room. That lock had 0.3% of the CPU, and its gain was not timed. In those two runs the new build took 2.8% more user time and 2.8% more of the kernel's, in which nothing had changed. So that is the noise.

One pair of runs on three nodes, of 3 to 4 s, showed no cost. Small players peaked at 761,000 trades/s before and 756,000 after, and a hot key at 280,000 and 281,000. Cold data was not timed.

## What stands in the way

- **Letters are a seventh of the garbage.** A head may keep a part of one for as long as its call waits. Using that memory again needs a holder for each such part, in the code that [once lost keys so](bugs/guest-expiry-deletes-other-keys.md). I did not try it.
- **Go's TLS allocates at each read,** which is a tenth. Saves' bookkeeping in the log and in flushes is about a quarter, in some twenty places.
- **Marking follows the connections.** With 3,000 of them a node had 295,000 live objects, or about 90 for each, and no kind had over 5%. Fewer connections for a client would cut that, and trimming them hardly would.
- **Go collects every two minutes anyway,** so little is gained below 4 to 8 MB/s unless that is turned off too.
- **The tables' growth holds a core** for 4 to 6 ms about once a second, while the host provides a fresh huge page. That cannot be divided, and ends once the tables have reached their budget.

I did not have a node collect while it is idle. That would keep collections out of a benchmark's first minute, and out of nothing else.
