# A stalled database must not stop a shard

## The problem

A replica opened, installed and erased its database under its own lock. The disk meter ignores
stalled database writes until the tables are full, so a node whose erase hung looked sound. If
it was then named in that chain again, it never took the epoch, and nothing replaced it.

`torture disk-stall --trial erasing` shows it with four nodes and one shard: stall a member's
databases, drain and undrain it, and kill another member. Only the stalled node can stand in.

## Options

One short run each, at 1,000 trades/s, with folders in memory on a busy machine:

| Variant | Longest wait | The chain while the stall lasts |
|---|---|---|
| Commit d587147 | Still closed when the trial gave up after 180 s; 175,207 trades failed | Not open |
| Only replace a member that takes no epoch | 1,070 ms | Two members |
| Jobs, and a log that disowns the database | 108 ms | Three members |

Both changes are in. The second covers causes that nobody has thought of, and a founder whose
database cannot be made.

Two more were weighed and not built:

- **Erase in a job, and begin the next copy when it ends.** That frees the lock, but the node still
  takes no epoch, so it is the table's second row. The old order forced this: the database had to go
  before the log's epoch table, or a crash could leave one without the other, or give a new copy's
  log a discarded database.
- **Count a blocked job as a stalled disk.** That takes the node out of all its chains for one
  replica's trouble. The stall then ends as far as the meter can tell, so the node would flap.

## The log disowns the database

One log record turns the order round. An erase now takes effect when the log has synced it, as the
simulator always modelled it, and a start deletes a disowned database instead of opening it. The
record is taken back, durably, before the folder gets another database. A damaged log ignores it:
the record that took it back may be the one that was lost.

With jobs, a joiner whose log had every entry could claim to have caught up while its database was
still being made. It would be promoted, and then take no epoch. So it must have applied an entry first.

## Stuck, or only busy

A plain time-out evicts under load. In the simulator, a node that takes one epoch every 400 ms lost
places to it, and so did members whose reports were all held up alike. So the time counts from the
node's last opening of an epoch that is no newer, which is a finite backlog, and only once some
member has taken the epoch.

An evicted replica stays out of that chain until it reports under the epoch that it missed, or a
later one. A back-off alone would let it back in for ever, at a second's pause each time. A node
with no copy has nothing to report, and is tried again after 30 s.

## Not covered

A replica that gets stuck after it has taken the epoch is found only at the next epoch. No wait
for a disk is left under its lock, so that would take a bug.
