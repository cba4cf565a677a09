// Package cluster holds the words that nodes, clients and the membership
// service share: identities, positions, configurations and reports. It has no
// I/O, and values are never changed once they have been handed to another part.
package cluster

import (
	"cmp"
	"fmt"
)

// ID tells one cluster from another. It is drawn at the first bootstrap.
type ID string

// ShardID numbers a cluster's shards from zero.
type ShardID uint32

// Epoch numbers a shard's configurations and seals, from one.
type Epoch uint64

// Seq numbers a shard's entries from one. It does not restart with an epoch.
type Seq uint64

// NodeName names a storage node across its restarts.
type NodeName string

// RunID is drawn at each start of a node. Zero is no run.
type RunID uint64

// Peer is one run of one node. Chains are made of peers, so a restarted node
// is a member of nothing.
type Peer struct {
	Node NodeName `json:"node"`
	Run  RunID    `json:"run,string"`
}

func (p Peer) String() string { return fmt.Sprintf("%s/%x", p.Node, uint64(p.Run)) }

// Position names an entry. One head writes each epoch, so two entries at the
// same position are the same entry, with the same history behind them.
type Position struct {
	Epoch Epoch `json:"epoch"`
	Seq   Seq   `json:"seq"`
}

// Compare orders positions by epoch, then by sequence number.
func (p Position) Compare(q Position) int {
	return cmp.Or(cmp.Compare(p.Epoch, q.Epoch), cmp.Compare(p.Seq, q.Seq))
}

func (p Position) String() string { return fmt.Sprintf("%d.%d", p.Epoch, p.Seq) }

// Entry is a batch of executed transactions. Only the store reads the payload.
// An empty payload changes nothing but the position; opening entries have one.
type Entry struct {
	Position
	Payload []byte
	Sum     EntrySum
}

// Span is the sequence numbers from First to Last, both included.
type Span struct {
	First Seq `json:"first"`
	Last  Seq `json:"last"`
}
