package testport

import (
	"errors"
	"net"
	"syscall"
	"testing"
)

func TestAClosedServersPortGoesToNobodyElse(t *testing.T) {
	closed := map[string]bool{}
	for range 200 {
		server := Server(t, nil)
		address := server.Listener.Addr().(*net.TCPAddr)
		if Free(address.Port) {
			t.Fatal("a server's port counts as free")
		}
		server.Close()
		if _, err := net.DialTCP("tcp", nil, address); !errors.Is(err, syscall.ECONNREFUSED) {
			t.Fatalf("a dial gives %v", err)
		}
		closed[address.String()] = true
	}
	for range 2000 {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		if _ = listener.Close(); closed[listener.Addr().String()] {
			t.Fatalf("%v was given out again", listener.Addr())
		}
	}
}
