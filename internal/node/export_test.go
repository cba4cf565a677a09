package node

import (
	"example.com/catena/internal/base/memory/ledger"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/membership/agent"
)

type Inside = inside

func NewInside() Inside {
	return inside{clocked{new(transport.Network), new(agent.Agent)}, ledger.New(1 << 20)}
}
