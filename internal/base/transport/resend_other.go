//go:build !linux

package transport

import (
	"net"
	"time"
)

func tuneStream(net.Conn) {}

func shareFairly(net.Conn) {}

func queueing(net.Conn) time.Duration { return 0 }

// CountPackets returns zeros where the system does not tell.
func CountPackets(net.Conn) Packets { return Packets{} }
