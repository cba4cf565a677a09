//go:build !faults

// Package fault lets tests disturb a process's network. Without the build tag
// "faults" it does nothing, so a release has no fault switches.
package fault

import "net"

// Listener wraps a process's port.
func Listener(l net.Listener) net.Listener { return l }

// Dialed wraps a connection made to address.
func Dialed(conn net.Conn, _ string) net.Conn { return conn }
