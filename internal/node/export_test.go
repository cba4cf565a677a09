package node

import (
	"example.com/catena/internal/base/ledger"
	"example.com/catena/internal/base/transport"
)

type Inside = inside

func NewInside() Inside { return inside{new(transport.Network), ledger.New(1 << 20)} }
