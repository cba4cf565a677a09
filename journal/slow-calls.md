# Lines for slow calls, at little cost to the others

**The problem.** A model tester made a call that took 78 ms, and found no trace of it on any server. Reads had no latency metric. The answers are made on the hottest path, so a quick call must pay no allocation, lock or reading of the clock.

**What makes it hard.** A write is known to be slow only when its entry commits, and by then its request's buffer has been reused.

| Option | Cost to a quick call | Verdict |
|---|---|---|
| Keep each request until its entry commits | The frames stay in memory for a round trip of the chain | Not built |
| Copy each write's partition and ID | A copy for each call | Not built |
| Decode the IDs from the entry, if it was slow | None, but replays and conflicts are not in it, and it names no caller | Not built |
| Copy the header of each entry's oldest call | A comparison for each call, and about one copy for each entry, into space that is reused | Chosen |

The oldest call of an entry is its slowest, since all are answered together. The log would thin the others out anyway. Reads and refusals still have their requests when they are answered, and need only the comparison. All times come from the step's clock, so they leave out the work of the step that answers.

**The rate.** The log allows each message a burst of 200, and then one a second. It takes a lock and builds the record first, though, and an overloaded node would do that for every read. So each replica also keeps to one line a second.

**The read metric** takes one sample in each step that answers reads, as that of commits takes one for each entry.

**Left out.** A call through the gateway shows the certificate of the gateway's node. Timing it there would take a reading of the clock for each answer. The cost on the hot path was reasoned from the code, and not measured.
