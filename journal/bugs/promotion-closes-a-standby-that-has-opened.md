# A promotion closed another standby that had just opened

Area: backups and archives. State: fixed.

**Seen:** by a model tester, who read the code. With `--accept-loss`, a promotion passes another standby that has yet to open. If that one opened and took writes while the promotion replayed, it was closed all the same. A promotion that began a moment later would have refused.

**Cause:** the step that has a cluster cede notices a thaw by the count of switches, and the opening of a standby is no switch.

**Fix:** just before such a standby is to cede, the command looks at it again, and refuses if it takes writes. One that opens between those two calls is still closed, which `--accept-loss` covers.

**Test:** `TestAStandbyThatOpensAfterTheInquiryKeepsItsPlace`.

**Cost:** one more call to each shard of such a standby.
