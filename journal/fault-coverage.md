# Faults that other stores shipped, and the tests that cover them

Each row is a kind of fault that was seen in public in another system. To show that a test has
teeth, I planted a fault in a copy of the tree and ran the scenario with `--short` (but for row 13), which is what
`go test ./internal/check/torture` runs. The scripted cases are in `internal/check/sim`, and
[the simulator's page](simulator.md) has the faults planted there.

| # | The fault | Test on real processes | Planted | What caught it | Other tests |
|---|---|---|---|---|---|
| 1 | A link is reset in mid-stream (Hibari) | `links` | Nothing is resent, and the successor takes entries across the gap | The shard never served again | `TestLinkResetInMidStream` |
| 2 | A crash at each storage call (etcd 3.5) | | See [the log](node-log.md) and [the tables](write-back-tables.md) | | `TestPowerLossAtEveryFileOperation`, `TestCrashAtEveryFileOperation` |
| 3 | Power is cut just after an acknowledgement (etcd) | `power-loss`, with 3, 2 and 1 replicas | The mark counts unsynced entries | Not linearizable; the audit found wrong balances | `TestPowerCutJustAfterAnAnswer` |
| | | | The log never syncs | Shards stayed down | |
| 4 | Three quick changes of head (Kafka) | | In the simulator | | `TestThreeHeadsLeaveUnforwardedEntries` |
| 5 | The last member's disk is damaged (Kafka) | `last-disk`, in all six orders, and with one copy | Recovery trusts a disk that lacks the run | A shard that should recover did not, and one that should stay sealed did not | `TestLastMemberStandingLosesItsDisk` |
| 6 | A wiped joiner's late claim (Kafka) | | In the simulator | | `TestLateClaimOfAWipedJoiner` |
| 7 | Each reconfiguration message is lost (BookKeeper) | | In the simulator | | `TestEachMessageOfAReconfigurationIsLost` |
| 8 | A replaced tail answers reads (etcd, TiKV) | `links` | Reads wait for no confirmation | Not linearizable | `TestFrozenTailAnswersNothingStale` |
| 9 | A retry after each kind of repair, and after expiry (Redpanda) | `retry` | Expiring IDs are not looked up on disk | The order ran twice | |
| | | | An expired ID runs again | The order ran twice | |
| 10 | The first attempt commits unseen (Aerospike) | `links` | The client forgets that a recalled attempt may have arrived | An ID ran after "nothing happened" | |
| 11 | Power is cut after a snapshot or a trim; an old folder (Dragonboat) | `disks`, `power-loss` | A snapshot's files are not synced | The shard stayed down | |
| | | | Recovery ends history at an old disk | An ID had two outcomes; wrong balances | |
| 12 | The source of a copy dies halfway (CorfuDB) | `join` | A failed copy is not started again | The joiner never became full | `TestSnapshotCopyOutlivesEpochsAndSources` |
| 13 | A machine with 40 busy chains stalls (TiKV) | `disk-stall`, at full size | No limit on the head's queue or a database's backlog | The memory target: 549 MiB of 256. It does not fail the run. Without the fault it was 336 MiB, a real bug: each follower kept up to 4 MiB of backlog, whatever the budget. With that tied to the budget it is 212 MiB | |
| 14 | A rack flaps while the membership service is slow (DynamoDB) | `rack-flap` | Nodes give up on the service after 80 ms | The rack never came back | |

## Planted faults that got through

- **Row 10, at first.** The scenario froze the head before it had reset its connections, so hardly
  any call had a second attempt. It now loses replies on all nodes, five times, and catches the fault.
- **Row 14, at first.** The rack kept its sessions through a short cut, and so never needed the slow
  service. It now reboots, and the fault is caught.
- **Row 1, with only the gap check removed.** The run passed, and failed once the resend after a
  reset was removed too. The simulator catches the first half alone.
- **A joiner that claims to have caught up with a gap** passed `disks`. The simulator catches it.
- **A back-off that never ends** passed `rack-flap`, where the replicas are rebuilt elsewhere after
  the grace period.

## The rig's own design

**Every ID is settled.** A player resolves or retries until it has a final outcome, so all attempts
under one ID become one operation with a known result, and no operation stays open to the end of
the history. With that, and a fresh partition every 400 calls, Porcupine checked the 30-minute run
(283,412 reads and 308,745 IDs) in under 2 s.

**Unsynced writes are undone, not held back.** Holding them in memory would have changed what the
log's direct I/O does. The wrapper instead keeps what each write replaced, and at a loss of power
puts it back before the process kills itself. It treats any directory's sync as covering all earlier
changes of names. That is kinder than POSIX; the crash tests of the log and the store use the strict rule.

**A mistake of mine.** With one goroutine sending the load, the median wait sat at exactly 1 s
whenever the cores were busy. That was the sender running late, not the cluster. There are now four.
Among the 123 processes of `rack-flap` even those were starved, so [the cluster runs at a lower priority](failover.md#the-return-of-a-rack) there.

## What the scenarios found

No run lost or doubled a write, or gave a wrong answer. They did find:

- A snapshot install that stopped its chain for seconds ([stand-ins](stand-ins.md)).
- Two ways in which a shared slow disk misled the [failure detector](failure-detector.md).
- A client queue of one second's work, which takes twice that to drain at half load. It now shrinks
  to a quarter while answers do not drain it.
- Nodes that went over their memory budget: by 31% during a long stall with no spare node, and by 9%
  while they opened a full log. That now fails a run.
- A heap limit that made small nodes collapse, joiners that starved their neighbours, and flushes that
  starved on a busy core ([failover](failover.md)).
- A status that asked for a lost disk without naming its node. `last-disk` had passed only because it
  usually saw the status a moment earlier.

## Tests that had been eased

`rack-flap` collapsed at first, and was made to pass with nodes of 256 MiB, a wait for whole chains after each flap,
and twice the grace period in the short run. That hid the faults above. All three are undone (ccd8fde).
`links` had lost a case (back in a9af081). The store's crash test had gone from 240 random calls to 36 to make it
repeatable; it has them back, with parked calls rerun in a fixed order (96612f9), and still catches a planted flush that is not atomic.

A second reading of every change to a test from 919ae8e to 5e3be74, by a model that had written none of them, found these limits:

- d783854 also gave each node two threads when there are more nodes than cores. That stays.
- With no wait between flaps, a flap can come before the rack is back in any chain. In one short run
  the second and third had longest waits of 7 and 13 ms, against 268 ms for the first.
- The simulator now sends a node only what concerns it. Six planted faults in recovery were each caught within 15,000 seeds, before
  and after that change. *Recovery takes the highest number, whatever its epoch* moved from seed 764 to 14,275, out of reach of `go test`.

## The whole suite on 8 cores

Every scenario ran at full size on three builds, each on a virtual machine of its own with 8 cores (AMD EPYC) and 24 GB of free disk.
`slow` had its data in memory, and 3 minutes for its trials with no faulty node. `mixed` ran for 8 minutes. [Another entry](failure-runs.md#the-scenarios-at-0685073) has the last build's times.

| Scenario | d2e31de | 88bf5bf | 0685073 |
|---|---|---|---|
| `crash`, `disk-stall`, `slow`, `power-loss` (also `--kestrel`), `membership`, `overload`, `disk-full`, `retry` | Passed | Passed | Passed |
| `links`, `last-disk` | Passed | Not run | Passed |
| `disks` | Passed | Only `failing` ran to its end, and passed | Passed |
| `join` | **Failed** on that disk. Passed with 30 GB of memory as its disk | Passed in memory | Passed in memory |
| `mixed`, seeds 1 and 3 | **Failed:** 284 and 275 MiB of 256, which was [the simulated disk's](memory.md) | Passed: 225 and 226 MiB | Passed: 227 and 225 MiB |
| `rack-flap --rate 20000` | **Failed** to rebuild | **Failed** alike | Run only with `--stand-in-grace 40s`, and passed |

No run lost or doubled a write, or gave a wrong answer.

- **`join`** needed more disk than there was, and that showed a fault. The drain chose a node with room for the copy but not for its merge. The claim made it full, it left the
  chain, had room, and joined again: 1,900 epochs in three minutes, with a p99 of 115 ms. A drain now waits for room (88bf5bf). A repair may still choose such a node, and I have not tested whether it loops.
- **`rack-flap`** had a load average of 350 on its 8 cores. The membership service had 19 leaders in 14 minutes, and each began the five minutes of grace afresh. That was [fixed later](starved-leader.md).
  On 16 cores with data in memory and 40 s of grace, 455a072 had longest waits of 1.5 to 3.0 s, and was whole 4.1 s after the last return.
  My very first run also failed, because the machine took its outgoing ports from 16384 up, and one was a node's. `--first-port 12000` avoids that.
- **Comparisons of replicas** now give way to the load. They took most of `mixed`, which made only 18 or 19 rounds, and up to about three minutes each in `disks`, which is when the rig gives up.

| Times that differed | d2e31de | 88bf5bf | 0685073 |
|---|---|---|---|
| `crash`, longest wait after a kill. At 455a072 it was 156 to 203 ms; I do not know why it rose | 317 to 496 ms | 268 to 276 ms | 293 to 302 ms |
| `disk-stall`, cold, longest wait in the stall of 60 s | 906 ms at 56,000/s | 926 ms at 49,000/s | 5,836 ms at 64,000/s |
| `overload`, share of the peak | 74% | 79% | 98% |
| `slow`, syncs of 20 ms: p99 back after | Never, and no node was named | 0.9 s | 1.0 s |

## A million seeds with forced recoveries

At d2e31de, 93 of 5.3 million seeds failed. All but four were in the part of a run that goes beyond the contract, which had been run for only 60,000 seeds.

| Seeds | For example | Cause | State |
|---|---|---|---|
| 5 | 1066894 | A second forced recovery chose a history whose table was trimmed above the fork. A late copy passed its check, and was erased | Fixed, 6e390de |
| 10 | 16175207 | A node that was asked as a blank had a copy. The next seal forgot its alarm without asking it, and the copy was erased | Fixed, 6fd9e4a |
| 15 | 15030633 | The only database lay just below the table, so no assembler would take it, and the shard never came back | Fixed, 0685073 |
| 50 | 1060869 | Two rebuilds took one generation, so one position could name two entries | Fixed: [each begins at a random epoch](membership-rebuild.md#generations) |
| 3 | 16111848 | Within the contract. A node reported under the seal, and then got an older folder with a write. The service let it in on that report | Fixed: [a verdict is about a folder](forced-recoveries.md#folders) |
| 1 | 9144175 | Within the contract. Only a former member had a memo, and the last chain's folders had none. No member of the memo's chain had its disk, so the shard asked for `accept-loss` | Fixed: a copy that is newer than all memos counts as with no memos |
| 1 | 146096 | `recover --without` took a node 35 ms after the rebuild that it had asked for. Its chain of one went on answering reads | Fixed: after a rebuild the node must be down |
| 1 | 2170436 | A node with a copy was declared destroyed and came back. No record named it, so its copy was never dropped | Fixed |
| 1 | 10064763 | A joiner had a database of a lost history below its trimmed table, which a salvage chose and the next recovery gave up | Fixed. See the end |
| 1 | 926442 | The model operator named a running node as stopped, and went on without it for another shard's sake. Its chain of one went on committing | The check's fault. Without leases nothing can seal such a chain. The operator now looks at all the node's shards |
| 3 | 905027, 16323052, 3104396 | An order from before the recovery reached the disk after it. The check allowed that for a table but went on demanding the write, and did not allow it for a `discard` | The check's fault. One rule now covers every way to lose a write |
| 4 | 11150868, 15001191 | A replica that knew entries as committed applied them after it had the seal of the recovery that lost them. It served nothing, and kept them | The check's fault. It now goes by the replica's table, not its epoch |

At 0685073, 9 of the seeds 1 to 1,000,000 failed, all beyond the contract. Six had two rebuilds in one generation: 307621, 494188, 657769, 823130, 847915 and 924535.
The others were 146096, 905027 and 926442.
A fix changes what a seed does, so each fault of the system has a scripted test.

With those fixed, I ran a build in which every run goes beyond the contract, and in which a node may get an earlier disk back after the recovery.

| Seeds | Cause | State |
|---|---|---|
| 13 of 30,000 | A member came back on a folder that it had to discard. With no spare node its epoch stayed open, and the order waited for that to end | Fixed |
| 1 of 60,000 | A salvage began its table at a database's last write. A later recovery took that write for an opening entry, and dropped it. The salvage had also left out a log that it could have had | Fixed |
| 1 of 200,000 | The model operator never accepted a loss while a member of the last chain was running, even a sealed one | The model's fault |

After these fixes 1 of 220,000 fresh seeds failed, 1149360, with the crowded disks left out. As in 10064763, a snapshot replaced a joiner's database of a lost history.
That was only where the check noticed. In both, the node had discarded that database and then come back on a copy of its disk from before the discard.
In 1149360 that copy listed the run that had passed the check, so the service let it in, and the simulator excused just that. A verdict now [holds for one run](forced-recoveries.md#folders) (c2d1197).

A second reading of the checks that had been changed, by a model that had not changed them, found this:

| Change | Verdict |
|---|---|
| The operator looks at all of a node's shards | Right. It spares only a chain whose members all run unsealed |
| An order from before the recovery may lose a write | Right for a table and an erase. It also forgot a write at an earlier epoch's snapshot, which keeps it. Tightened |
| A replica may apply lost commits until it takes a new table | Right. They go only into a copy of that same history |
| A chain in one rack may have one more epoch, which never opens | Right, and stricter: no open one may be published again |
| The new input of `TestASalvageBelowATrimmedTableEndsOnItsOwnTable` | Right. It fails without the branch that it is for, and the old case has its own test |

The check had also never looked at entries dropped below a trimmed table. With that, and no excuse for copies of a disk, 3 of 4,000 seeds failed before the fix, and none of them after it.
The reading also found that a write at the start of a salvaged table still passed for an opening entry, if the database was of another epoch or empty.

With every run beyond the contract, 1 of 45,000 seeds then failed, 2029293: a member came back on such a copy, and with no spare node its `discard` waited for good.
The service now ends the open epoch for any member that is to discard its copy (46c8d72). After that, with the production replica in the simulator, **none of 72,211 such seeds fails.**
That is too few to rule out a fault as rare as the one above was. The crowded disks were left out.

## The suite and a million seeds at cc33d98

Each scenario ran once at full size, alone on a virtual machine of 8 cores (AMD EPYC), with 32 GB of memory and 24 GB of free disk. `slow` and `join` had their data in memory, and `slow` had 3 minutes for its trials with no faulty node.
`rack-flap` was not among them, nor `disk-stall --kestrel`, whose 33 GB do not fit.

| Scenario | Verdict | Missed targets |
|---|---|---|
| `crash`, 144,000 trades/s | Passed | Cutting the middle off cost 726 ms and 65,330 trades, and the tail 615 trades |
| `disk-stall` | Passed | p99 in the database's stall: 74 ms cached, 57 ms cold. In the disk's stall of 60 s: 538 ms cached; 1,468 ms cold, with 26,257 failed trades and a p99 of 623 ms on the other chains |
| `slow`, nine trials | Passed | `syncs`: status named no node at 150 ms. `reads`: 82 against 26 ms on other chains at 50 ms. `link`: 3.3 s to recover, and 6 further epochs. `failures`: 150 to 177 ms against 150, and 151 against 100 for a kill |
| `join` | Passed | p99 of 11.8 ms during the copy |
| `join --kestrel` | **Failed**, out of room | 60.7 s for the copy; 768 ms at the source's death. 20,159 trades failed during the copy over the slow link |
| `membership` | Passed | An old disk: 254 against 47 ms |
| `overload` | Passed | Refusals had a p99 of 754 ms |
| `power-loss` (also `--kestrel`), `links`, `disks`, `disk-full`, `last-disk`, `retry` | Passed | |
| `mixed`, 14 minutes, seeds 1 and 3 | Passed: 55 and 37 rounds, 225 MiB of 256 | |

In `join --kestrel` both copies finished. The killed source then came back for a third, four copies filled the 30 GB that served as their disk, and the machine ran out of memory and froze. No audit ran, so the scenario is unchecked at this size. It needs a larger disk.

Five of the seeds 1 to 1,000,000 failed, with `-tags faults`:

| Seed | Cause | State |
|---|---|---|
| 463109 | A joiner discarded its copy and at once began a new one, whose report replaced that of the erase. The order then stood for good, and the service ended each epoch as it opened | Fixed: no copy begins while the order stands (89c5450) |
| 531153, 975535 | A drain waits for a node whose one place for an incoming copy is held by a copy that it has refused for want of room. Status gives no reason. The default is two places | Fixed: see [disk space](disk-space.md#a-refused-copy-kept-its-turn) |
| 891311 | Beyond the contract. A node erased its copy twice, and came back each time on an earlier copy of its disk. As a joiner after the next recovery it dropped writes that an earlier one had left out, with no new order | Fixed in the system: see [forced recoveries](forced-recoveries.md) |
| 233726 | A kept copy was still there at the deadline. The last recovery came 31 s into the 60 that are allowed | Fixed in the simulator: the operator's discard stood behind 2,000 idle commands, which took a tick each |

With that fix and [the credit's](twelve-machines.md), none of the seeds 1 to 220,000 fails, and five runs were repeated, on machines of other speeds. All passed:

| Scenario | Missed targets |
|---|---|
| `crash`, 191,000 trades/s | 258 to 268 ms for a kill. No trade failed in a cut |
| `overload` | Refusals had a p99 of 164 ms. The useful rate was 88% of the peak, against 109% before |
| `disk-stall`, `cold` | 74 ms; 545 ms in the stall of 2 s; 1,819 ms, 14,104 failed trades and 557 ms on the other chains in that of 60 s |
| `slow`, `link` and `packets` | `link`: 4.8 s to recover, 8 further epochs, and status named one end |

## The last checks, at 79b3ada

| Check | Result |
|---|---|
| `join --kestrel`, on a disk with room, and `rack-flap --rate 20000` (both at 46dd770 with the two fixes above) | Both passed. They shared the machine with each other and with the whole test suite, at a load average of 200 to 430, so their times mean nothing: `rack-flap` had waits of 11 s and 174,000 failed trades |
| The independent check, six runs at 250a22c | Passed: 2.1 million calls, and the power cuts among saves |
| Seeds 1 to 1,000,000 | **Two fail: 143943 and 790886.** A head answers a request that "has not committed", just after a forced recovery has declared entries lost. In the first it is 2 ms later, on its own tail's acknowledgement. So the write may have committed under the old epoch, and the check be wrong. Neither is traced |
| `TestPromisesHoldUnderFaults`, beside all of that | **Failed once of twice:** a shard stayed unavailable with up to f nodes cut off. The record broke no promise. The cause is not known |

Without a quorum, `catena status` could list a dead node as up. I first blamed a time-out, which did fall back in silence. The cause was that each server keeps its overview for a second.
