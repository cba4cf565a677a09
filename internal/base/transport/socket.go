package transport

import (
	"net"
	"sync"
)

// TryWriter is a stream that can also be written without waiting.
type TryWriter interface {
	// TryWrite writes as much of p as fits now, which may be nothing. The next
	// Write reports any failure. It must not overlap with another write.
	TryWrite(p []byte) int
}

// TryWrite is TryWriter.TryWrite for any stream. One that lacks the method takes nothing.
func TryWrite(stream any, p []byte) int {
	if w, ok := stream.(TryWriter); ok {
		return w.TryWrite(p)
	}
	return 0
}

// port accepts sockets, and only so many at once.
type port struct {
	*net.TCPListener
	open   chan struct{}
	closed chan struct{}
	close  sync.Once
}

func newPort(l *net.TCPListener, connections int) *port {
	return &port{TCPListener: l, open: make(chan struct{}, connections), closed: make(chan struct{})}
}

func (p *port) Accept() (net.Conn, error) {
	select {
	case p.open <- struct{}{}:
	case <-p.closed:
		return nil, net.ErrClosed
	}
	release := sync.OnceFunc(func() { <-p.open })
	conn, err := p.AcceptTCP()
	if err != nil {
		release()
		return nil, err
	}
	return &accepted{newSocket(conn), release}, nil
}

func (p *port) Close() error {
	p.close.Do(func() { close(p.closed) })
	return p.TCPListener.Close()
}

type accepted struct {
	*socket
	release func()
}

func (a *accepted) Close() error {
	defer a.release()
	return a.socket.Close()
}
