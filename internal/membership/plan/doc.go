// Package plan makes every decision of the membership service: which nodes hold a
// shard, when an epoch opens, and how a shard that lost all its full members is
// recovered. Package detect tells it who has failed. It is pure and deterministic: it has no
// goroutine, clock or I/O, and no result depends on the order of a map. Nothing
// in it is safe for concurrent use.
//
// Package state has what Raft replicates. A Planner makes one leader's decisions:
// it turns events into Changes, and learns their fate by reading the State.
//
// The Planner's work is divided into jobs. Each is a struct with its own fields, the shared view, and the other jobs
// that it calls. The name of a file begins with its job:
//
//	planner  takes in events, and runs the jobs
//	view     the nodes and shards as the leader knows them
//	repair   the next chain of a shard that has a full member
//	recover  seals, and the history that a shard goes on from
//	copies   the copies outside a chain: checks, alarms and drops
//	choose   which node is best for a place
//	place    first homes, and heirs for the nodes that are lost
//	balance  moves that even out counts and burdens
//	weigh    the shards' weights
//	names    which process has a node's name
//	rebuild  a service that is older than the nodes' folders
//	level    upgrades
//	command  operators' commands
//	status   explanations for operators
//
// Invariants:
//   - A full member was full in the epoch before, or claimed under that epoch
//     and its run ID to have caught up, or assembled the shard under a seal, or
//     belongs to a shard that has never been open.
//   - An epoch has at least MinCopies members, and opens only while it is current.
//   - With three racks or more and a MinCopies of two or more, an epoch is
//     published, opens and counts as whole only with members in two racks.
//   - A copy is dropped only while its chain is whole, or after Commands.Discard.
//   - No recovery ends below what is proven to have committed, unless Commands.AcceptLoss
//     stands. An operator's word stands only while the recovery has the entry that it was given for.
//   - After a restart of the whole service, no shard goes on from folders alone until
//     every chain has been heard, or an operator has ended the wait.
//   - A copy from before a recovery that no running member vouched for joins no chain, and
//     is not dropped, until its holdings show that none of its writes was left out.
//   - Once a node has known more than the State, only Rebuilder.Rebuild changes it.
//
// Time-outs decide when to act, and none bears on safety.
package plan
