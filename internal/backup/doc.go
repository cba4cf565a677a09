// Package backup copies a running cluster into a folder, and a folder into a
// new cluster, and freezes a cluster so that nothing is written in between. It has both the commands' side and the nodes'.
//
// Invariants:
//
//   - A cut is the cluster at one instant. Every head notes the end of its log;
//     only when all have, each appends an entry, provided that its log has not
//     grown. Time-outs can make a cut fail, and never make it wrong.
//   - All that a node does for a cut belongs to one connection, and ends with it.
//   - A folder is a backup only once it has a manifest, which is written last, by the one command that claimed it.
//   - A restore's progress is in the shards' replicated state, and no shard
//     serves a call until every shard has all of its records.
//   - A freeze is an entry in each shard's log, so it lasts as the data does.
package backup
