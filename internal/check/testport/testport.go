// Package testport gives tests loopback ports that no other test can get. Only tests import it.
//
// The kernel hands a closed server's port to the next who asks for any, and a client of the dead
// server then reaches a stranger. A socket that is bound and does not listen prevents that.
package testport

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"syscall"
	"testing"

	"example.com/catena/internal/base/net/transport"
)

// Dead returns an address that refuses connections until the test ends, unless the test itself listens there.
func Dead(t testing.TB) string {
	t.Helper()
	socket, err := bind(0)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = syscall.Close(socket) })
	bound, err := syscall.Getsockname(socket)
	if err != nil {
		t.Fatal(err)
	}
	return fmt.Sprint("127.0.0.1:", bound.(*syscall.SockaddrInet4).Port)
}

// Server returns one that agrees to checksums, as Catena's own callers demand. It is not started yet, and the test may close it early.
func Server(t testing.TB, handler http.Handler) *httptest.Server {
	t.Helper()
	var network transport.Network
	listener, err := network.Listen(Dead(t))
	if err != nil {
		t.Fatal(err)
	}
	server := &httptest.Server{Listener: listener, Config: network.Server(handler)}
	t.Cleanup(server.Close)
	return server
}

// Serve starts a Server, and returns its address.
func Serve(t testing.TB, handler http.Handler) (address string) {
	t.Helper()
	server := Server(t, handler)
	server.Start()
	return server.Listener.Addr().String()
}

// Free reports whether a server could listen on the port. It does not try that, since a process
// that another test is starting would inherit the listener, and keep it for a moment.
func Free(port int) bool {
	socket, err := bind(port)
	return err == nil && syscall.Close(socket) == nil
}

func bind(port int) (socket int, err error) {
	if socket, err = syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0); err != nil {
		return 0, err
	}
	syscall.CloseOnExec(socket)
	if err = syscall.SetsockoptInt(socket, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1); err == nil {
		err = syscall.Bind(socket, &syscall.SockaddrInet4{Port: port, Addr: [4]byte{127, 0, 0, 1}})
	}
	if err != nil {
		_ = syscall.Close(socket)
	}
	return socket, err
}
