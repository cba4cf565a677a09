package testcluster

import (
	"fmt"
	"net"

	"example.com/catena/internal/check/testport"
	"example.com/catena/internal/cli/launch"
)

// AnyRange is a first port that stands for all the ranges of the tests. One range has room for only 58 clusters.
const AnyRange = 0

// The tests' ranges are below that from which the kernel numbers outgoing
// connections, one of which could otherwise take a killed process's port.
const firstTestPort, lastTestPort = 22000, 28999

// A range of 1,000 ports starts with one guard port for each of the blocks that
// follow. Whoever listens on a guard owns its block.
const (
	blockSize = 16
	blocks    = 1000 / (blockSize + 1)
)

// Ports is a reservation of consecutive loopback ports.
type Ports struct {
	First  int
	guards []net.Listener
}

// ReservePorts finds count free ports among the 1,000 from firstPort.
func ReservePorts(firstPort, count int) (*Ports, error) {
	if firstPort != AnyRange {
		return reserveIn(firstPort, count)
	}
	for first := firstTestPort; first < lastTestPort; first += 1000 {
		if ports, err := reserveIn(first, count); err == nil {
			return ports, nil
		}
	}
	return nil, fmt.Errorf("there are no %d consecutive free ports from %d to %d", count, firstTestPort, lastTestPort)
}

func reserveIn(firstPort, count int) (*Ports, error) {
	needed := (count + blockSize - 1) / blockSize
	for block := 0; block+needed <= blocks; block++ {
		p := &Ports{First: firstPort + blocks + block*blockSize}
		for i := range needed {
			if guard, err := net.Listen("tcp", launch.Loopback(firstPort+block+i)); err == nil {
				p.guards = append(p.guards, guard)
			}
		}
		if len(p.guards) == needed && allFree(p.First, count) {
			return p, nil
		}
		p.Release()
	}
	return nil, fmt.Errorf("there are no %d consecutive free ports among the 1,000 from %d", count, firstPort)
}

func allFree(first, count int) bool {
	for i := range count {
		if !testport.Free(first + i) {
			return false
		}
	}
	return true
}

// Release gives the ports up.
func (p *Ports) Release() {
	for _, guard := range p.guards {
		_ = guard.Close()
	}
	p.guards = nil
}
