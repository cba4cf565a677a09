# `catena scan` showed half of a trade

Area: commands and monitoring. State: fixed.

**Seen.** With over 1,000 keys, an item that moved during the scan showed twice or not at all, with exit code 0.

**Cause.** One snapshot needed `--consistent`.

**Fix.** It is the default, and `--limit` now bounds what it reads. The cost is that the range is kept in memory, and that one of over 10,000 keys can lose to writers until the time-out. The error says what to do then. A view that a replica pins for a reader would end both costs.
