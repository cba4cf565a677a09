# The simulator

**Superseded in part.** The simulator now runs [the real store](simulated-store.md).

## The problem

The protocol's hard cases need several faults within a few milliseconds of each other: a head that dies while its table is on
the way, a disk that is rolled back between two seals. Real processes reach them rarely and never twice. So `internal/check/sim` runs the
production `chain` and `plan` code, and the message encoding, against model disks, a model network and model clients, in virtual time. [The real store](simulated-store.md) came later.

## Choices

**An oracle, not a history checker.** The simulator sees every disk, so it checks each rule at the step that could break it. A commit
must be on every member's disk at that instant. A read must see all that was committed when it arrived, which is stricter than
linearizability and takes one comparison. A promoted member must hold every entry. A failure is then reported at its cause, and not
at a stale read much later.

**Tiny limits.** A seed draws messages of 1 byte, a backlog of 1 byte, a table of one epoch. A run with about 190 entries then
reads back from its log, runs out of credit and trims its table, which at the real limits takes gigabytes.

**Each seed leaves fault kinds out** and triples others. Up to 40% of the configurations that the service publishes bring on
a fault at one of their nodes within a few round trips.

**The failure budget is tracked for each shard.** A disk is lost only if the losses since the chain was last whole, plus the members
that it has been short of, stay within f. Two rolled-back disks were at first allowed only when the recovery grace period was endless, which
[hid a loss of writes](late-nodes.md). The grace and that exception are gone.

Not modelled: Raft itself (the service is one state with leaders that come, go and lose proposals), the bytes of the log and
of Pebble, and ID expiry. Failures beyond the contract have one scripted test and no random ones.

## What it found

No seed has lost a write or given a stale read within the contract. It found four ways to get stuck:

| Found in | What happened | Fix |
|---|---|---|
| about 1 seed in 3,500 | A shard that had never been open could not be founded while one of its only nodes had a damaged database | That node joins as a joiner |
| the first 50,000 seeds | A chain shortened onto one member whose report of damage was still on its way. The epoch opened, and no sound member of it was left to recover from | A damaged full member gives no mark until the epoch is open |
| seed 227,789 | The first fix, with a copy throttle of one: the damaged node's place in the dead epoch used up its throttle | Found the chain in one pass |
| seed 756,595 | A node reported a stray copy and then missed its heartbeats for a moment. No record named it, so its return woke nothing, and the copy stayed | Order the drop whether or not the node is in contact |

I had reasoned that a chain that shortens *after* a loss is harmless, because it is made of live runs. The second row shows that
a damaged database breaks that: its run is alive.

One failure was the model's. A late heartbeat from a destroyed machine undoes the operator's declaration, which is right, so the
model operator now declares twice.

## A million seeds

`go run ./cmd/simulate --count 1000000 --workers 8` at d31f0c4: **no seed failed.** It took 55 minutes of CPU, 3.3 ms a seed, and
13 minutes by the clock on a busy machine. The run before it had failed only at seed 756,595.

| Step | Total |
|---|---|
| Simulated time | 1,769 hours |
| Events | 7.1 billion |
| Faults drawn | 27.7 million |
| Lost or old disks; damaged databases | 2.8 million; 0.7 million |
| Epochs; seals; assemblies | 23.8 million; 2.9 million; 2.8 million |
| Committed entries; uncommitted ones dropped | 191 million; 2.6 million |
| Reads answered | 202 million |
| Snapshots installed | 3.2 million |

One run of 120 nodes and 600 shards takes about 0.5 s. One of 2,000 nodes and 10,000 shards took 31 to 40 s; the largest part,
37%, is each node reading each delta of the map.

## Planted faults

Each fault was planted alone in a copy of the tree at 77250d4, and seeds were run from 1 until one failed or 60,000 had passed.
The seeds caught 44 of 47, and 39 of those within the 1,500 seeds of `go test`. "Recovery" means that the cluster did not settle
after the faults stopped. The last column names the scripted cases that failed too.

| Planted fault | First seed | Check | Scripted cases |
|---|---|---|---|
| A mark counts entries that are not synced | 1 | safety | all seven |
| A mark ignores the predecessor's | 1 | safety | link reset, lost message |
| The tail does not wait for joiners | 2 | safety | power cut, three heads, last member, lost message, frozen tail |
| The tail commits before the epoch is open | 1 | safety | all seven |
| The tail asks to open before the opening entry is synced | 23 | recovery |  |
| A damaged member helps to open an epoch | none |  | a unit test |
| Messages of other epochs are taken | 1 | safety | last member, lost message, frozen tail |
| A successor takes entries across a gap | 3 | safety | link reset, last member, lost message |
| A joiner does not adopt its predecessor's commit point | 21 | recovery |  |
| Entries off the table are kept | 1 | safety | three heads, lost message |
| A dropped entry's sync is credited to its successor | 40 | safety |  |
| Fetched entries are not checked against the table | 5,603 | safety |  |
| Entries are applied before their table is durable | none |  | a unit test |
| A damaged database is written to | 2 | safety | last member |
| The head leads before it has applied what it inherited | 2 | safety |  |
| Reads are not confirmed | 2 | safety | frozen tail |
| Reads are confirmed only with the tail | 12 | safety | frozen tail |
| Reads are not confirmed with joiners | 123 | safety |  |
| A read joins the round in flight | 3 | safety | frozen tail |
| An old confirmation counts for a new round | 3 | safety |  |
| A read does not wait for the database | 5 | safety |  |
| A read ignores the tail's commit point | 61 | safety |  |
| Reads start before the opening entry commits | 3 | safety |  |
| A joiner claims to have caught up with a gap | 1 | safety | three heads, last member, late claim, lost message, frozen tail |
| A joiner claims to have caught up before its fill is synced | 314 | safety |  |
| A joiner claims to have caught up before the opening commits | 1 | safety | three heads, last member, late claim, lost message, frozen tail |
| A snapshot older than the database is installed | 10 | safety |  |
| A snapshot is installed without checking the table | 36,941 | safety |  |
| Holdings are reported before the seal is synced | none |  |  |
| The assembler reports before it has every piece | 13 | safety |  |
| The assembler takes the end of history as committed | 2 | safety |  |
| A leaver erases its copy without an order | 3 | safety | power cut, three heads, last member, late claim, lost message, frozen tail |
| The table is trimmed by the head's database alone | 7 | safety |  |
| Nothing is repeated on a tick | 3 | recovery | lost message |
| A lost commit point is not asked for | 72 | recovery | lost message |
| A lost returned mark is not repeated | 16 | recovery | lost message |
| A lost confirmation is not asked for | 1 | recovery |  |
| The service promotes on a claim from an earlier epoch | 26 | safety | last member |
| The service takes a restarted node for its old run | 2 | recovery | power cut, last member, late claim |
| Recovery trusts a disk that lacks the run | 201 | safety |  |
| Recovery trusts one restarted member | 54 | safety |  |
| Recovery takes two disks without the grace period | 4,307 | safety |  |
| Recovery trusts a damaged replica | 9,383 | recovery |  |
| Recovery takes the highest number, whatever its epoch | 22,221 | recovery |  |
| Copies are dropped before the chain is whole | 8 | safety | lost message, frozen tail |
| Recovery goes on from whoever has reported | 54 | safety | last member |
| The service takes a claim from any run and epoch | 26 | safety | last member, late claim |

The three that no seed caught:

- *A damaged member helps to open an epoch* is the second bug above. An earlier mix of faults caught it at seed 4,373.
- *Entries are applied before their table is durable* needs a joiner's commit point to move within the one sync that its table takes.
- *Holdings are reported before the seal is synced* seems to be safe. Holdings list only synced entries, no unsynced entry can have
  been committed, and a node that forgets the seal by restarting is a member of nothing. The rule stays, as it costs one sync.

The first round missed four more in 6,000 seeds, mostly in assembly. Two kinds of fault were added for them: a head that is cut off with a full
window, so that histories fork, and a power cut of only the full members, so that a recovery needs several logs. Two checks were added
too: a logged entry and an installed snapshot must be on the table. The snapshot's planted fault had left a second guard standing, and now
removes both. With all that and more seeds, the four are caught.

## The production replica

Until 51aed97 the simulator drove `chain` through a model of the replica. So the real one's steps, backlogs, jobs, erasing and limits on
full disks were never simulated. Now the replicas of a node run on a `Machine`: a scheduler, a log, the stores, a copier and the disk's account.
A node gives them real ones, and the simulator models. Its model of the replica is deleted.

**Jobs are coroutines.** Opening, erasing and copying are plain code that waits for the disk. Rewriting them as state machines would have made
them harder to read for the simulator's sake. So the model scheduler runs each on a coroutine, one at a time, and asks after each event which may go on.

**The store stays a model.** Pebble has goroutines and clocks of its own. The model parks calls, runs out of room and is damaged at random.

**Checks now see the clients' answers.** Each call gets one answer, on its own connection. An applied write or a replay has committed at that moment,
and a retryable one was never executed. One check had to be widened. After a rebuild, an alarm was allowed only for an uncommitted entry with a payload. A real head
also proposes an empty entry to answer replays, and the service, which sees only positions, cannot tell that from a write.

**It costs about 1.8 times the CPU:** 15 ms a seed before and 27 after, on a busy machine, so a million take about 7.5 hours of CPU. The profile is flat,
with a third of it in the replicas' steps. A drill of 300 nodes takes 36 s of CPU in place of 13, and its longest waits after failures are within 20 ms of the old ones.
On Kestrel's shape at 140,000 trades/s, one pair of runs gave 60.7 µs a trade before the interfaces and 61.9 after, with a p99 of 12.2 and 11.1 ms.

**It found one bug,** in about one seed of 5,000. If a copy was erased twice while its folder was busy, the first erase's job took back the second's disowning.
A crash during the second deletion would then have made a sound stand-in look damaged. The job now disowns the database again before it deletes it.

**60,000 seeds** at c2d1197 broke no safety rule. Seed 54,081 did not come to rest: the planner gave a shard again and again to a node
whose copies are 60% larger than others', and took it back each time. That was not fixed there. A million seeds have not been run with the production replica.

### Planted faults again

The 47 faults above were written anew for today's code, and the seeds caught 43, of which 38 within 400 seeds. The other five: fetched entries are not checked against the table (739), a snapshot is installed without checking the table (434), the service promotes on a claim from an earlier epoch (2,875), recovery trusts a damaged replica (1,451), recovery takes the highest number, whatever its epoch (533).
The same three as before went uncaught, and *a read joins the round in flight*. The replica never asks for a round while one is in flight, so that fault now
changes nothing. A unit test has it, and its twin in the replica is caught below.

Of 29 faults in the replica the seeds caught 25. The one about a backlogged call's buffer needs `-tags faults`, which poisons released buffers.

| Planted fault | First seed | Check |
|---|---|---|
| A write is answered before it commits | 1 | safety |
| An answer goes by the number alone, whatever the epoch | none in 400 |  |
| A replay is answered without an entry | 1 | safety |
| A deposed head calls its proposals retryable | 3 | safety |
| A deposed head keeps what it executed | 3 | safety |
| A deposed head forgets its queued writes | 1 | recovery |
| A head deposed and restored in one batch does not step down | none in 6,000 |  |
| A call that has run goes back to the backlog | 3 | safety |
| A backlogged call keeps a released buffer | 61 | safety |
| Reads do not wait for their round | 1 | safety |
| Queued reads join the round in flight | 3 | safety |
| A member that has left keeps its reads | 9 | recovery |
| Calls that come back from the disk are dropped | 1 | recovery |
| Entries count as synced when they are logged | 1 | safety |
| A payload's buffer is released before its sync | 36 | safety |
| The log may forget what is only applied | 1 | safety |
| The chain is not told of damage | 67 | recovery |
| The chain is not told of lost entries | 245 | recovery |
| A full member takes its epoch with no database | none in 6,000 |  |
| A job's end reaches the copy after an erase | none in 6,000 |  |
| The store stays in use during an install | 4 | safety |
| Folder jobs do not wait for each other | 1 | safety |
| An erase does not disown the database | 1 | safety |
| A start opens a disowned database | 24 | safety |
| The disowning is never taken back | 1 | safety |
| A start does not expect a listed database | 88 | safety |
| An erase is reported before it is synced | 1 | safety |
| A permit to catch up is never given | 3 | recovery |
| A full disk's limit never lapses | 70 | recovery |

A scripted case catches the job's end that reaches a later copy, and a unit test the member with no database. I believe that the other two are harmless alone.
A head that stays the head keeps its entries. One that is deposed and restored in one batch takes no message in between, and so drops none.

## An overload that never ended

Seed 30470 left a drain waiting for an overload to pass, 30 s after the faults. Every heartbeat came 116 ms late. The simulated nodes worked their
interval out from all machines, one of which had died before it registered, and the detector from the nodes that it knew. Real nodes are told the
interval, from a count that is never above the detector's, so the fault was the model's. Its nodes now take the service's count too.

## The drill

The failure detector and the map's distribution changed after the only run on 1,000 machines, and the random runs report no times.
So `--drill` plays that run's faults in virtual time. [Testing](../internal/check/README.md#the-drill) has the model, and [Scale](figures-of-0.6.0.md#in-simulation) the results.

**It needed its own model of the stream.** A random run sends each report alone, plans after a random delay, and accuses only nodes that
are really cut off. That suits safety, and gives wrong counts. In a drill a frame carries a heartbeat and all new reports, and a neighbour
whose preview is late is silent, as in the server. Seeds run as they did before.

**The limit on packets is a guess within a factor of two.** I count one packet for each message. That makes about 5,100 a second for an idle
leader of 2,592 nodes, where 6,300 were measured. But on 1,000 machines 10,000 heartbeats cost 23,000 packets, which is nearly twice my count.
So I ran it at 12,500 a second as well as at 25,000. At 12,500, the longest waits were 1.1 to 1.2 s for 30 machines and 2.8 to 3.7 s for a rack.

With no limit it found nothing. With one it found two faults, both in the cold start of 3,000 nodes:

| What happened | At 25,000 | At 12,500 | Fix |
|---|---|---|---|
| The gap between heartbeats followed the recorded nodes, so all were told 50 ms. The change that would record them waited behind those heartbeats | A queue of 1.2 s, against an election time-out of 1.5 s | A queue of 17 s, and 43 s until every shard took writes | Count the expected nodes and the sessions too (685bc4c). The queue at 25,000 is now 0.4 s |
| The first placement probed nearly every node, and no answer came within 200 ms. Chains were founded on the few nodes still in contact, which were heralds | Not seen | 15,264 of 18,000 places went to heralds, up to 172 to one. Two seeds of three were not whole after 60 s | A first epoch now waits for home nodes that have a probe out. All three were then whole in 4 s |

The drill charges nothing for CPU. In one run the planner's four long calls after a rack's loss took 235 ms in all by the clock, and the
service pauses for as long again. So a real repair should take about half a second more, before any handshake or database is counted.

With no limit, a rack's repair is over before the leader dies at 0.5 s, so that step shows nothing. With `--leader-dies-after 300ms` the longest wait is 2.3 s.
