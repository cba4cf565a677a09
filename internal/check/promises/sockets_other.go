//go:build !linux

package promises

import "net"

func inodeOf(_, _ *net.TCPAddr) uint32 { return 0 }
