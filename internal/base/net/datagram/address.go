package datagram

import (
	"encoding/binary"
	"net/netip"
)

// address is an IP address and a port, big-endian. One of IPv4 is mapped. The zero value is none.
type address struct {
	ip   [16]byte
	port [2]byte
}

const addressSize = 18

func addressFrom(a netip.AddrPort) (made address) {
	made.ip = a.Addr().As16()
	binary.BigEndian.PutUint16(made.port[:], a.Port())
	return made
}

func addressIn(b []byte) address { return address{[16]byte(b), [2]byte(b[16:])} }

func (a *address) append(b []byte) []byte { return append(append(b, a.ip[:]...), a.port[:]...) }

func (a *address) addr() netip.Addr { return netip.AddrFrom16(a.ip).Unmap() }
