package node

import (
	"example.com/catena/internal/base/memory/ledger"
	"example.com/catena/internal/base/net/transport"
)

type Inside = inside

func NewInside() Inside { return inside{clocked{Network: new(transport.Network)}, ledger.New(1 << 20)} }
