// Package backup copies a running cluster into a target, and a target into a
// new cluster, and freezes a cluster so that nothing is written in between. Its subfolders have the code, from the bottom up:
//
//   - target reaches a folder or a store, and retry repeats calls.
//   - format is what a target holds, and load turns that into the steps of a restore.
//   - protocol is what commands and nodes say to each other. serve is the nodes' side, and control the commands'.
//   - take, restore and partition are the commands.
//   - jsonl exports and imports, and namedids edits request IDs.
//
// Invariants:
//
//   - A cut is the cluster at one instant. Every head notes the end of its log, and sees it commit;
//     only when all have, each appends an entry, provided that its log has had
//     only empty ones since. Time-outs can make a cut fail, and never make it wrong.
//   - A backup's cut is kept by every replica, on disk, until its command lets go or has long been silent.
//     An export's belongs to one connection, and ends with it.
//   - A target is a backup only once it has a manifest, which is written last, by the one command that claimed it.
//     No piece is ever written twice, and a node drops a shard's cut only once the target says that all its pieces are there.
//   - Only the command has credentials. A node gets a link to one file at a time.
//   - A restore's progress is in the shards' replicated state, and no shard
//     serves a call until every shard has all of its records.
//   - A freeze is an entry in each shard's log, so it lasts as the data does.
package backup
