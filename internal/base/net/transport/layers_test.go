package transport

import (
	"crypto/tls"
	"net"
	"testing"
)

func TestTheLayersReachThroughTLS(t *testing.T) {
	under := &recordConn{Conn: new(net.TCPConn)}
	if alone, secured := len(WritingLayers(under)), len(WritingLayers(tls.Client(under, nil))); alone != 2 || secured != alone+1 {
		t.Errorf("found %d layers under TLS, and %d with it", alone, secured)
	}
}
