# A head with a slow clock shortened lifetimes

Area: reads and expiry. State: fixed.

`promisecheck --clocks --seed 5` found 101 deadlines that were a few milliseconds too early. A lifetime counted from the later of the head's clock and the members', but the node knew the members' time only from their pings. That is a lower bound, too early by however long the ping took. After a pause it could have been seconds.

The simulator gives a head the exact lag, and so could not see it.

A node now also asks each member for its time. The member's clock showed no more than the answer when the question left, which is an upper bound, and lifetimes count from that. The node keeps the tightest one, and asks again only when a ping passes it or lies far below it. The question rides on a message that is sent anyway.
