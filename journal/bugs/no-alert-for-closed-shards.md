# No alert for shards that stay frozen or lack their restore

Area: commands and monitoring. State: fixed.

**Found by** the model lead, reading the alert rules.

**How it showed.** Not on real processes. A `freeze` or `restore` that is killed half way leaves shards that refuse writes. They count as whole, so no rule fired.

**Cause.** No rule used `catena_cluster_restricted_shards`.

**Fix.** `CatenaShardsRestricted` opens a ticket after 15 minutes.

**Test.** The case "shards that stay frozen get a ticket" in internal/admin/monitor/testdata/alerts.yml.
