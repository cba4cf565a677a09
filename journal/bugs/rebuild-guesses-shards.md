# A rebuild suggested a wrong number of shards

Area: recovery. State: fixed.

**Found by** a model tester.

**How it showed.** The folders were of release 0.2.0, and the only copy of the last of two shards was lost. The rebuild refused `--shards 2` and suggested 1. With that, 9 of 20 keys were not found, and nothing asked for `accept-loss`.

**Cause.** Where the keys fitted several numbers, the highest shard with a copy was taken for the last.

**Fix.** Nothing is guessed. The operator's number is taken if the keys fit it. The code that samples keys stays, since without it a forgotten `--shards` would hide them.

**Test.** `TestFoldersWithoutSettingsOrTheLastShardCanRebuild`.
