# A node that had tried a new release could not go back

Area: upgrades. State: fixed.

A start raised the folder's format at once. So one node that ran the new program for a second was lost to the old one, although the rest of the cluster still ran that.

A folder's format now rises only with the cluster's [pinned level](../levels.md). `TestOnlyAnUpgradeRaisesTheLevelAndTheFoldersFormats` checks the formats, and `scripts/upgrade.sh` takes real nodes back to the old program.
