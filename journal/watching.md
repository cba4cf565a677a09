# Watching a cluster

**Where the page gets load and progress.** Heartbeats could carry them, but then 20 messages a second from every node would grow for a page that is rarely open. So the process that serves the page asks the nodes when someone looks, and shares the answer for a second. Only that way was built.

**What is counted.** Nothing for each call: a head adds once for each batch, and a replica publishes its state once a tick. The price is that no metric splits writes by outcome, and the commit histogram is over batches. The cost in throughput was not measured.

**What a run at full size changed.** 120 nodes and 600 shards ran on 12 cores that were shared with other work, with `--failure-timeout 2s` and 1,500 calls a second. One rack of 30 nodes was paused for 12 s, with the page open in Chromium. The audit passed.

- Logging each change of a node's silent neighbours gave 63,056 lines in 14 minutes, because starved nodes fell silent all the time. The limit of one line a second did not catch it. That warning now comes at most every 30 s.
- When the rack returned, the status said that 246 shards "take no writes", which reads as a second outage. They were opening the epochs that take the nodes back. Shards that wait for none of their full members now have a finding and a headline of their own.
- A status that a node makes without the service gave each node's process ID as 0, which `kill` takes for the caller's own process group. An unknown ID is now left out.
