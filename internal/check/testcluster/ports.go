package testcluster

import (
	"fmt"
	"net"

	"example.com/catena/internal/cli/launch"
)

// DefaultFirstPort is below the range from which the kernel numbers outgoing
// connections, one of which could otherwise take a killed process's port.
const DefaultFirstPort = 23000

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
	needed := (count + blockSize - 1) / blockSize
	for block := 0; block+needed <= blocks; block++ {
		p := &Ports{First: firstPort + blocks + block*blockSize}
		for i := range needed {
			if guard, err := net.Listen("tcp", launch.Loopback(firstPort+block+i)); err == nil {
				p.guards = append(p.guards, guard)
			}
		}
		if len(p.guards) == needed && launch.CheckPorts(p.First, count) == nil {
			return p, nil
		}
		p.Release()
	}
	return nil, fmt.Errorf("there are no %d consecutive free ports among the 1,000 from %d", count, firstPort)
}

// Release gives the ports up.
func (p *Ports) Release() {
	for _, guard := range p.guards {
		_ = guard.Close()
	}
	p.guards = nil
}
