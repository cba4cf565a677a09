# A certificate for `game-a` reached `game-ab/1`

Area: security. State: fixed.

**Found by** the model tester of defaults.

**How it showed.** It read, followed, spent in and cleared the other game's partition. The manual only warned of it.

**Cause.** A right was a bare prefix of bytes.

**Fix.** A prefix ends with a separator. `certs issue` refuses one that ends with a letter or a digit, and a server reads such a prefix in an existing certificate as if it had a slash. That happens where the certificate is read, so calls, outcomes, the feed and the status page all follow.

A right to one exact name was considered. Every list of prefixes on the wire would have needed a second kind of entry, for what would be a new feature.

**Cost.** A certificate for `realm-1` no longer covers the partition `realm-1`. The changelog has the upgrade step.

**Tests.** `TestWhatUnitsAllow` and `TestNoMistakeMakesACertificateForAllPartitions`.
