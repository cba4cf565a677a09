//go:build !linux

package transport

import "net"

func tuneStream(net.Conn) {}

// CountPackets returns zeros where the system does not tell.
func CountPackets(net.Conn) Packets { return Packets{} }
