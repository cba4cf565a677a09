//go:build !faults

package fault

import (
	"net"
	"time"
)

// Listener wraps a process's port.
func Listener(l net.Listener) net.Listener { return l }

// Dialed wraps a connection made to address.
func Dialed(conn net.Conn, _ string) net.Conn { return conn }

// Path is the way of the datagrams that go beside a connection.
type Path struct{}

// PathOf returns that of a connection.
func PathOf(net.Conn) Path { return Path{} }

// PathToClients returns that to any client.
func PathToClients() Path { return Path{} }

// Receives reports whether a datagram that has come is to be taken.
func (Path) Receives() bool { return true }

// Sends reports whether one may be sent.
func (Path) Sends() bool { return true }

// Step marks a point in a protocol at which a test may want the process to fail.
func Step(string) {}

// Wall returns what the process's wall clock shows at a moment.
func Wall(now time.Time) time.Time { return now }
