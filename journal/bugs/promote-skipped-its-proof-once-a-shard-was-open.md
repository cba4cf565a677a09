# A promotion skipped its proof once a shard was open

Area: backups and archives. State: fixed.

A model tester found two ways for `promote` to exit with 0, without `--accept-loss`, while the standby lacked 50 confirmed writes. In one, a drill had opened the standby. In the other, the command was interrupted as it opened the shards, and the old cluster was thawed before the rerun.

The proof was asked for only while every shard was closed. It is now asked for on every path. On a half-open standby `--accept-loss` overrules every refusal, so that it can always be finished.

A retired cluster gives no proof, so a promotion that ends with one writes `promoted-CLUSTER` into the archive. That excuses the old cluster's silence in a repeat or a refill, but no write that it shows. Being among the `heirs` would not do: that entry comes before the shards open, and also with `--accept-loss`.

Tests: `TestADrillIsNoProofForALaterPromotion`, `TestAHalfOpenStandbyNeedsProofOrTheOperatorsWord` and `TestAPromotionWithProofCanBeRepeatedAfterRetire`.

Cost: one small file in the archive. A repeat looks for the old cluster again, and needs `--accept-loss` if the first run did.
