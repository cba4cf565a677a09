# A scan among deleted prefixes counted as many operations

Area: clients. State: fixed.

**Found by** the model tester of the clients.

**How it showed.** An `Update` with 600 `DeletePrefix` and one `Scan` with a limit of 1 ended as "more than 1000 operations".

**Cause.** A scan passes over each prefix that its run has deleted. Its pages then do not adjoin, so each kept a guard of its own. Pages that did adjoin were not joined either if another scan's page began between them.

**Fix.** When the guards do not fit, the run reads such prefixes after all, one at a time until they do. Never passing over a prefix would be simpler, but then a scan after `ClearPartition` would read the whole partition. Larger pages alone would only have needed larger prefixes to fail.

The same tester's lead that a run's guards cover at most 4 to 8 GB of key names is true, and is the manual's count: an operation for each 4 to 8 MiB. It stays.

**Test.** `TestAScanAmongDeletedPrefixesIsOneOperation` and `TestGuardsJoinAcrossOneThatOverlaps`.
