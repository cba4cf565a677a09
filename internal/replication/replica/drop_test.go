package replica

import (
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/replication/chain"
)

// elsewhere is a run with a full copy, for which the rig answers.
var elsewhere = cluster.Peer{Node: "elsewhere", Run: 1}

// drop orders the node to erase its copy.
func (n *testNode) drop(epoch cluster.Epoch) {
	n.configure(&cluster.Config{Epoch: epoch, Members: []cluster.Member{{Peer: elsewhere, Role: cluster.Full}}, Drop: []cluster.Peer{n.Self}})
}

func (n *testNode) answerFromElsewhere(shard cluster.ShardID, question []byte) {
	var m chain.Message
	if m.Decode(question) == nil && m.Kind == chain.KindQuery {
		m.Kind = chain.KindAck
		n.Deliver(elsewhere, shard, m.Append(nil), nil)
	}
}
