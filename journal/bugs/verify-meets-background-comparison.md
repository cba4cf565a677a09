# `verify` failed while a background comparison ran

Area: commands and monitoring. State: fixed.

**Found by** the model tester of the operator's tools.

**How it showed.** With `--verify-every 3s`, the command gave up on a shard after 2 s and exited with 1.

**Cause.** A head refused a second comparison of a shard, and one may take far longer than the command's five attempts.

**Fix.** The second waits for the first.

**Test.** `TestAComparisonWaitsForTheOneUnderWay`.
