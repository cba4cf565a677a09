//go:build !linux

package transport

import (
	"net"
	"time"
)

type socket struct{ *net.TCPConn }

func newSocket(conn *net.TCPConn) *socket { return &socket{conn} }

func (s *socket) hasUnread() bool { return false }

func (s *socket) readFor(net.Conn) {}

func (s *socket) peek(int) []byte { return nil }

func (s *socket) silence() time.Duration { return 0 }

func (s *socket) hasHungUp() bool { return false }

func queued(*net.TCPListener) int { return 0 }
