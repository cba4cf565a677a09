# The membership service

Three decisions: how a member survives its own disk, how nodes find a new leader, and how the map
reaches thousands of nodes. All times were taken on loopback, on a 32-core machine that was busy
with other work (load average 35 to 78), so they are rough.

## A Raft library under disks that forget

A member cannot tell that its disk is old. So each start asks the others, takes a new term with its
vote spent, and sets a floor below which it neither campaigns nor votes for stale logs.

I chose etcd's Raft over hashicorp's from their interfaces, and built only the one. With etcd's the
caller owns the disk and every message. The new term is one write before the library starts, and the
floor is a ten-line filter on incoming messages. A member below its floor still ticks; it is only
kept from seeing granted pre-votes. If it stopped ticking it would trust a dead leader for ever, and
refuse to vote.

The log is one file of checksummed records, not a database. Cutting it at the first bad record turns
a torn or damaged log into an old disk, which every start allows for already.

**There is no bootstrap flag.** A flag that stays in a service file lets a wiped member found a second
cluster, and one that must be removed breaks "the same command restarts it". Here the first peer founds
a cluster only when every peer says that its folder is empty. The others then start as wiped members do,
so there is one path. If all disks are wiped, a new cluster with a new ID does arise, and nodes refuse it.

**A restart need not depose the leader** (1217dc8). The new term did two jobs: it spent a vote that the member may have cast, and it made
the leader forget what the member had acknowledged. Spending the vote in the leader's own term does the first. The second is needed only if the disk has
forgotten something, and a heartbeat shows that: its commit point is at most what the member acknowledged. So the member takes the next term only then.
Asking the leader for that position at the start would miss an acknowledgement that was still on its way. 1,000 random schedules pass with this rule.

**The price:** with three members, one that restarts waits while another is down. So replacing a member
must work with no leader. The call first tells the waiting members not to wait for the one that is gone.

The group's tests run it on simulated disks and a simulated network, in simulated time. A run of 1,000
random fault schedules passed. I removed each rule in turn, to see that the tests notice:

| Removed | Caught by |
|---|---|
| Waiting for all others | two scripted tests and the random ones |
| The floor | three scripted tests |
| The vote filter; the ban on campaigning | two scripted tests each |
| The new term | one scripted test, and a panic in Raft: the leader still counts on entries that the member has lost |
| Asking again when nobody wins | one scripted test |
| The sync | five scripted tests and the random ones |

The random runs found two faults of mine, neither of which lost data:
- A new member never caught up once the log had been compacted, since it refuses a snapshot from before
  it joined (16 of the first 20 seeds). A change of members now forces a snapshot.
- A wiped member whose two peers had both been replaced waited for ever (3 of 200 seeds). It now also
  asks the member that is sending it Raft messages.

## Finding the leader

The plain way is one stream to the leader, with pings and a time-out. The time-out would have to be well
under the second that a new leader gives the nodes, so a leader would ping every node several times a
second, and thousands of nodes would dial it at the worst moment. I did not build that.

A node keeps an idle stream to every member instead, and a member that wins says so on all of them. The
node follows the highest term. A silent leader then costs what a dead one does, and nobody dials.

With three real processes, 15 tries each, until a status came from a leader:

| | Least | Median | Most |
|---|---|---|---|
| All three start | 0.09 s | 0.28 s | 0.82 s |
| The leader is killed | 0.38 s | 0.50 s | 0.71 s |

## Sending the map

A stream has no queue. It notes the version that its node was last sent, and its writer sends one delta
from there to the newest. Each such delta is encoded once and shared, so a slow node costs one frame and
gets fewer, larger deltas. Deltas are JSON under zstd, so a new field needs no codec.

`BenchmarkScale` runs three member processes, of two threads each, under 3,000 fake nodes with 5,000
shards. The fakes speak the real stream, but share one process and decode each frame once. A time ends
when every live node has a map in which all chains are open. (Since a37278e it waits only for the heralds,
so its times no longer compare with these.) Two runs, the first on the quieter machine:

| Event | Time | Leader's CPU | Sent |
|---|---|---|---|
| Cold start | 1.8 s, 4.6 s | 2.9 s, 2.2 s | 966 MB, 1,010 MB |
| Idle, for 10 s | | 4.1 s, 3.2 s | under 1 MB |
| 90 nodes die | 0.5 s, 1.1 s | 0.6 s, 0.8 s | 102 MB |
| 750 nodes die | 0.8 s, 2.0 s | 1.0 s, 1.4 s | 420 MB, 388 MB |
| The leader dies, until there is another | 0.7 s, 1.0 s | | |

The leader stayed under 230 MB. The change of leader reconfigured no chain.

Two variants, each a change of one constant, measured beside the second run:
- **No compression.** The cold start took 14.8 s and sent 18.9 GB. The machine was so overloaded that
  live nodes were evicted, and the 5,000 shards went through 12,132 epochs.
- **No gap between changes.** The leader waits 30 µs for each node after a change, so that a busy planner
  makes larger changes and not more. I expected that to matter most in a cold start or a rack failure. It
  does not: one change in flight already batches those, and the gap slows them (2.0 s against 1.5 s for 750
  nodes, though 0.8 s both ways on the quieter machine). It pays in a trickle. While 3,750 joiners caught up
  over 10 s, the leader used 6.9 s of CPU for 119 versions, against 9.1 s for 210 with no gap. I kept it,
  since a rebuild is such a trickle and lasts long.

### Only what concerns a node

The figures above are from before this change. On 1,000 machines the leader's link was the limit. But only clients need the whole map. A node needs
the shards that name it, which are a handful. Those now go out at once, and the map follows slowly unless clients are asking that node. Clients keep to
about 128 nodes, so the quick part does not grow with the cluster. The simulator sends nodes nothing else once its faults end, to show that no repair depends on the rest.

I weighed two other ways, and built neither. If nodes passed the map on in a tree, each would still decode megabytes in the middle of a repair, and the
tree would break with the rack. If clients asked the members, thousands of them would poll three machines at the worst moment.

The same benchmark, once, on four cores. A time now ends when the 128 have the map:

| Event | Time | Leader's CPU | Sent |
|---|---|---|---|
| Cold start | 1.5 s | 1.6 s | 50 MB |
| Idle, for 10 s, while the map reaches the others | | 1.3 s | 40 MB |
| 90 nodes die | 0.14 s | 0.2 s | 5 MB |
| 750 nodes die | 0.8 s | 1.1 s | 31 MB |
| The leader dies, until there is another | 2.0 s | | |

The gap between changes now counts only those 128 nodes, so the trickle makes 1,500 versions, for 6.2 s of CPU.
Raft's time-out still grows with the cluster, which is the last row. The leader has less to send now, but I did not try a shorter one.
