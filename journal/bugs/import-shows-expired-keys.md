# An import showed keys that had expired

Area: backups and archives. State: fixed.

**Found by** scans beside an import of an old export, before any release had deadlines. One in 988 showed a key that had expired seconds before.

An import puts each key with its line's deadline, even a past one. A scan has overdue keys deleted first, but not those written after it began, or it might never end. Such a key so came back for a moment.

A key that a commit writes past its deadline now expires in the same entry. That at first left out the guests of a commit over several partitions, where a model tester then saw such keys. A part that is applied in a freeze keeps them until the thaw.

Leaving those lines out of an export was rejected. It would hide keys by a clock, and a key that is due may be held by a commit that renews it. Leaving them out of an import would let its one clock lose keys.
