//go:build !linux

package transport

import "net"

func resendSooner(net.Conn) {}

// CountPackets returns zeros where the system does not tell.
func CountPackets(net.Conn) Packets { return Packets{} }
