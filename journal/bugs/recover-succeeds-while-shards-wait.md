# `recover --without` succeeded while shards still waited

Area: recovery. State: fixed.

**Found by** a model tester of resharding, twice in one run. I did not repeat the race on real processes.

**How it showed.** Soon after a power cut the command exited with 0, and one or two shards went on waiting for the absent node.

**Cause.** The word covers only the shards that are sealed and have their other reports. The command did not look at the result.

**Fix.** It watches the status, and exits with 1 if a shard still waits for what it named. It does not repeat the word by itself, since that would also renew one which has lapsed.

**Cost.** It returns up to `--timeout` later.

**Test.** `TestARecoveryFailsWhileAShardStillWaitsForItsNodes`.
