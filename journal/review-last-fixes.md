# Second readings of the last changed tests

Model testers who had not written these changes read them. Most did not run the old forms.

| Change | Verdict |
|---|---|
| The end of `TestAgainstModel` | As strict |
| `TestScripts` with no excuse for a stall, and `TestAQueueOfStalledSaves…` | Stricter |
| The gateway's fake shard | No weaker, but it had no slow answers beside a stalled read, which [hid a bug](bugs/answers-hide-a-stall.md) |
| The tests of removals and of versions, and the simulator's check of evidence | Stricter |
| `TestOnlyAServiceThatWasStoppedAsAWholeStepsAside` | Equal |
| `TestARebuildCountsANewFolder…` | As strict, with another input. No changed test reads a stored run 0 from a snapshot |
| The tests of a merge that does not fit, of a waiting node's backing and of all nodes' return | Stricter, though the last has 300 callers where it had 400 |
| Three tests of the store that encode the tables' size | As strict |

The model tester of the core read the outside checker that earlier testers had left. Its scenarios for upgrades and for left-out writes had been weakened; tightened again, they held. Its self-test had missed a planted balance of -1 that one scenario really writes, and now flips a bit. It reproduced two unexplained failures by starving the processes of CPU, which matches them but proves nothing, since their logs are gone. It replaced the limit on the time to fill a disk, which is no promise, with limits on silence and on the data taken. Another model read that replacement.

One tester's script filled the machine's own disk for seven minutes, when its filler outlived its small mount. Results from those minutes were thrown away.
