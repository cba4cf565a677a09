//go:build !linux

package transport

import "net"

type socket struct{ *net.TCPConn }

func newSocket(conn *net.TCPConn) *socket { return &socket{conn} }

func (s *socket) hasUnread() bool { return false }
