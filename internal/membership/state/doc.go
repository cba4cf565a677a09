// Package state is what the members of the membership service replicate: the records of nodes and shards, the
// changes to them, and the forms in which both are stored and sent. It decides nothing; package plan does.
//
// It is pure and deterministic, so members that apply the same changes have equal states. Nothing in it is safe
// for concurrent use.
//
// Invariants:
//   - A Change applies only to the version of the State that it was made from, and then wholly.
//   - A record is never changed once it is part of a Change.
//   - Once a node has known more than the State, only a rebuild changes its map.
package state
