//go:build !linux

package transport

import (
	"net"
	"time"
)

func setResend(net.Conn, time.Duration) {}

func shareFairly(net.Conn) {}

func queueing(net.Conn) time.Duration { return 0 }

// CountPackets returns zeros where the system does not tell.
func CountPackets(net.Conn) Packets { return Packets{} }

// DelayAck does nothing here.
func DelayAck(net.Conn) {}

// Ack does nothing here.
func Ack(net.Conn) {}
