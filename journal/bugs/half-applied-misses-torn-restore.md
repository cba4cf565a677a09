# `half-applied` missed commits that the end of a torn restore had split

Area: request IDs. State: fixed.

**Found by** a model tester.

**How it showed.** A partition's restore was killed, and `--as` with its own name opened it. A sword then existed twice, and `half-applied` said that every commit was whole. `reopen --empty` did the like.

**Cause.** Only a finished restore left a receipt in the feed.

**Fix.** Both now leave one, which the shard dates. A copy from the cluster's own archive names its time. After any other, or an emptying, no earlier part counts as in force.

**Cost.** After a copy from a backup the command may name commits that are whole.

**Test.** `TestHalfAppliedNamesWhatTheEndOfATornRestoreHasSplit`.
