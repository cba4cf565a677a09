// Package engine keeps the shards' state on a node's disk, and shares the node's memory among them.
//
// An Env is what all shards of a node share. A Tenant is one shard's place in it, and has a Database, which
// changes only by whole flushes. Checkpoints of that serve snapshots, backups and checksums.
//
// The engine knows nothing of calls, and never touches a shard's tables. It wakes their owner instead,
// which is the goroutine that runs the shard in package store.
package engine
