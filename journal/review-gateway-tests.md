# Are the gateway's and the contract's tests as strict as at d587147?

The reviewer wrote none of the changes.

**`TestBodiesInProgressAreBounded`: it was not, and is now.** At d587147 a plain and a compressed body were each refused while another had the memory. Since 3750f12 they wait, which is a change of the product. But the test sent both at once and asked only that one waits. With the charge for inflated bytes removed from gzip.go, it passed 5 runs of 5. Each body now has its own round, and that mutant fails 5 of 5. The refusal at the end of a wait is in `TestAMessagesWaitsForMemoryShareOneLimit` and `TestABatchWithoutRoomIsRetryable`.

**The contract's memory: yes.** The 2 GiB and the second node for batches are gone. The nodes have the test cluster's default of 256 MiB, and the scripts go through four doors of one node, where there were two.

**The contract's time-outs: they were not, and are now.** The shared cluster had `--failure-timeout 10s --slow-from 10s`, and `TestScriptsAcrossChangesOfHead` stopped once its callers' node was the head, so it was sure of one change and not three. A second model changed both, so this part is its author's account:

- The cluster has the defaults. A first attempt may be a replay, or be repeated after unknown or retryable, only if a shard's epoch has changed since its script or test began, or if the gateway says that the shard stood still. The test of changes of head used to allow that always.
- The callers' node is drained first, and all three changes happen.
- With three of the four nodes paused in turn for 0.6 s throughout, the tests on that cluster passed three runs. They also passed with the race detector on two cores, and the scripts four times beside three busy loops.

Still no contract test fails if the defaults evict a healthy node, since a busy test machine is no different from that. `TestAFirstAttemptThatTakesLongIsNoReplay` keeps its long time-outs, because its chain must wait for 3 s.

## Later tests

That second model wrote neither of these, and tried them in a copy of 27d8da2.

**`TestGuardsJoinAcrossOneThatOverlaps` fails without its fix.** With `seen.join` looking only at the last span again, it finds three guards where it wants two.

**`TestAStalledShardLeavesMemoryForOtherRequests` at 27d8da2 is as strict as before eb3fb24.** Each fault was run twice against each form:

| Planted fault | Cases that failed before | At 27d8da2 |
|---|---|---|
| The ledger's bound never refuses | All three | All three |
| It never refuses large requests | Large calls, batches | The same |
| It is three times as wide | Large calls | Large calls, batches |
| A batch counts only its one call | Batches | The same |
| A stalled line, or any of small calls, refuses at once | Small calls | The same |

Neither form has a lower limit on the large requests that may wait; `TestCompressedSavesAreChargedByTheirSize` has sixteen wait. By reading, the new form had one weakness on a slow machine. Its shard was silent, so after 2 s the client sent each call again, and the test would have taken that for the next one. That shard now sends signs of life, as a node does.

Other changes to the contract's tests were not reviewed.
