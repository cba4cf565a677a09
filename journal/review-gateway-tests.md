# Are the gateway's and the contract's tests as strict as at d587147?

The reviewer wrote none of the changes.

**`TestBodiesInProgressAreBounded`: it was not, and is now.** At d587147 a plain and a compressed body were each refused while another had the memory. Since 3750f12 they wait, which is a change of the product. But the test sent both at once and asked only that one waits. With the charge for inflated bytes removed from gzip.go, it passed 5 runs of 5. Each body now has its own round, and that mutant fails 5 of 5. The refusal at the end of a wait is in `TestAMessagesWaitsForMemoryShareOneLimit` and `TestABatchWithoutRoomIsRetryable`.

**The contract's memory: yes.** The 2 GiB and the second node for batches are gone. The nodes have the test cluster's default of 256 MiB, and the scripts go through four doors of one node, where there were two.

**The contract's time-outs: not the same, but little is lost.** The shared cluster still has `--failure-timeout 10s --slow-from 10s`, where d587147 had the defaults. Its answers are checked as exactly as before. `TestScriptsAcrossChangesOfHead` runs every script through every door with the defaults and changes of head; it repeats unknown and retryable calls and allows replays. Two gaps remain:

- No contract test fails if the defaults evict a healthy node under the greatest requests. At d587147 that failed them by accident.
- That test stops changing heads once its callers' node is the head, so it is sure of one change, not three.

The last two parts are by reading. Other changes to the contract's tests were not reviewed.
