# Times in order

## The problem

A restore cuts every shard at one time. That is a state of the history if each commit's time lies between its call and its answer, on one clock. The shard's time had been made for expiry, which must never be early, so it was [late by a different amount on each head](bugs/restore-to-a-time-is-not-a-past-state.md).

Two callers can order their commits by means that the cluster never sees. So only a clock or a wait can keep that order. The options were reasoned about, and only the chosen one built.

| Option | Why not |
|---|---|
| The head's own clock | Right only while clocks agree. One that is a year ahead spoils its shard's time for good, and then that of all shards which it trades with |
| A client carries its last time | It orders one client's calls, but not two game servers', and every interface would need it |
| A backup's cut each second | Exact with any clocks. But all writes would wait for the slowest of all heads once a second, one lost shard would stop the cuts, and no time in between could be restored |
| The upper bound of the members' time, and an answer only once the lower bound has passed it | Exact with any clock on a node. But reads at every replica would have to wait too, and a slow service would slow each commit. When the members' clocks go back an hour it must stop for an hour, or give up the promise |
| **The head's clock, moved into the bounds of the members' time** | Chosen. Nothing waits |

## Why it holds

A clock that agrees with the members' lies within any true bounds, however loose. So load and delays change nothing.

A wrong clock lands on a bound, which is off by the quickest trip to or from a member. Two heads then differ by at most a quick round trip. Two ordered commits are further apart than that where the members are as near as the replicas: the first passes its chain and a sync, and its answer and the next call each make a trip.

A node now asks for an echo with each ping, in messages that it sends anyway. It keeps the closest bounds, widens them by 50 µs a second for drift, and starts again when an echo contradicts them. The clock is read after the entry's calls have been taken. With the feed on, a node that has just started runs no call until most members have echoed, or one has for 3 s.

Keys and IDs still expire by the time that has surely come, which is no longer the entry's.

## What a wrong clock still does

Say a message between a head and the members takes from 0 to u, and nothing measures it closer. Commit A is answered at one head, and less than u later commit B is sent to another. Now move all events of the second chain and its caller earlier, by stretching the messages that they send and shortening those that they get. If a commit takes less than u, B then ends before A begins. Every process reads the same clocks and messages in both runs, so any rule gives both the same times, and one run has the wrong order.

So no fix exists that does not make commits last u. That is a price, not an impossibility, and it is the fourth option above. Where the members are as near as the replicas, commits last that long anyway, and the order holds. Elsewhere every commit and read would wait, since a clock that is wrong by less than u looks right. Without the service u grows by 180 ms an hour, and healthy chains must carry on.

## Result

One client made 6,000 commits in turn on six shards of three nodes, on a crowded machine. These had an earlier time than the one before, in one run each:

| Clocks | Without the new time | With it |
|---|---|---|
| All the same | 17 | 0 |
| One node 0.7 s ahead, and one as far behind | 2,000 | 0 |
