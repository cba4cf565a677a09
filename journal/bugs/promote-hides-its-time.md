# A second promotion hid the standby's time

Area: backups and archives. State: fixed.

A `promote` that was cut off after its last step had opened the standby without printing its time. Its repeat said that the cluster was not empty. Of two at once, the slower failed with that, or said that a shard had lost records.

A promotion now looks at the shards again after any failure. If they are open it prints their time, and if another command has moved them on it starts again. `TestAllPromotionsOfAStandbyPrintOneTime` shows it.
