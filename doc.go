// Package catena is the Go client of Catena, a replicated, transactional
// key-value store.
//
// Build a [Txn] and [Client.Commit] it, build a [Query] and [Client.Read] it,
// or give [Client.Update] a function that does both. The client routes,
// batches and retries by itself. A call that is not applied returns an [*Error].
//
// Its invariants:
//   - Every attempt at a write carries the same ID and the same bytes.
//   - Once an attempt may have arrived, the call reports the ID's real outcome
//     or that it cannot tell, and never a failure that the attempt could belie.
//   - Each accepted call ends exactly once.
//   - A shard's calls wait in that shard's own bounded queue, so a stalled
//     shard holds up no other.
package catena
