# A discard waited for good for a member to erase its copy

Area: recovery. State: fixed.

**What was wrong.** A clone of a joiner took its name and got an alarm. The original then took the name back, and the order to discard went to it. A member erases nothing, and the chain had no node to replace it with, so the shard stayed closed.

**How it showed.** In one of some 550,000 seeds.

**The fix.** The operator's word ends such an alarm with no erasure, since the copy in question is not that run's. `TestADiscardEndsAClonesAlarmOnceTheMemberIsBack` fails without that.
