//go:build faults && !linux

package fault

import (
	"errors"
	"net"
)

func dropPackets(net.Conn, float64) error { return errors.ErrUnsupported }
