//go:build !linux

package datagram

import (
	"errors"
	"net/netip"
)

// No socket opens here, so there are no sessions, and all frames take the streams.
const supported = false

type udp struct {
	fd, room int
	port     uint16
}

func openUDP(netip.AddrPort, int, bool) (*udp, error) { return nil, errors.ErrUnsupported }

func (*udp) filter(uint32)                 {}
func (*udp) close()                        {}
func (*udp) hasUnread() bool               { return false }
func (*udp) follow(func()) (func(), error) { return nil, errors.ErrUnsupported }
func (*udp) sendTo([]byte, *address) bool  { return false }

type batch struct{ count int }

func (*batch) empty()                                {}
func (*batch) receive(*udp)                          {}
func (*batch) datagram(int) []byte                   { return nil }
func (*batch) sender(int) address                    { return address{} }
func (*batch) next() []byte                          { return nil }
func (*batch) add(*udp, []byte, *address, *[16]byte) {}
func (*batch) send(*udp, func(int))                  {}
