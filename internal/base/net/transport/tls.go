package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"time"
)

// Secure reports whether TLS is on.
func (n *Network) Secure() bool { return n.CA != "" || n.Cert != "" || n.Key != "" }

// Check returns an error if TLS is on and its files cannot be used.
func (n *Network) Check() error {
	if !n.Secure() {
		return nil
	}
	_, err := n.credentials()
	return err
}

// CheckServer is Check for a server that others reach at address. A wrong
// certificate would otherwise show only in the logs of its peers.
// From then on, a renewed certificate is used only if it passes the same check.
func (n *Network) CheckServer(address string) error {
	host, _, _ := net.SplitHostPort(address)
	if n.advertised, n.ownHost = address, host; !n.Secure() {
		return nil
	}
	s, err := n.source()
	if err != nil {
		return err
	}
	if err := s.refresh().checkServer(host); err != nil {
		return fmt.Errorf("the certificate %q cannot serve at %s: %w", n.Cert, address, err)
	}
	s.hosts.Store(host, true)
	return nil
}

func (n *Network) serverConfig(*tls.ClientHelloInfo) (*tls.Config, error) {
	c, err := n.credentials()
	if err != nil {
		return nil, err
	}
	if config := c.serving.Load(); config != nil {
		return config, nil
	}
	// Without session tickets, every connection is checked against the present CAs.
	// One without a certificate gets only as far as authorize, which lets it make a health check.
	c.serving.Store(&tls.Config{
		MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{c.certificate}, NextProtos: []string{"h2", "http/1.1"},
		ClientAuth: tls.VerifyClientCertIfGiven, ClientCAs: c.authorities, SessionTicketsDisabled: true,
		DynamicRecordSizingDisabled: true,
	})
	return c.serving.Load(), nil
}

// plainToTLS is what Go's servers say to a caller that does not use TLS.
const plainToTLS = "Client sent an HTTP request to an HTTPS server."

// greet does the handshake, unless the caller speaks no TLS. It leaves the connection with the time for its first
// headers. It reports a failure as the connection's end, of which the server says nothing.
func (c *served) greet(conn *tls.Conn) error {
	l, under := c.listener, conn.NetConn().(*recordConn)
	_ = conn.SetDeadline(time.Now().Add(l.greeting)) // the read reports a closed connection
	speaksTLS, err := under.startsTLS()
	if err == nil && speaksTLS {
		err = conn.Handshake()
	}
	switch {
	case errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF):
		return io.EOF
	case err != nil:
		l.complaints.Do(func() {
			slog.Warn("a connection was refused", "error", fmt.Sprintf("TLS handshake error from %v: %v", conn.RemoteAddr(), err))
		})
		return io.EOF
	case speaksTLS:
		c.stream, c.tlsState = conn, new(conn.ConnectionState())
		if chains := c.tlsState.VerifiedChains; len(chains) > 0 {
			c.place.closeAt(endOf(chains))
		}
	default:
		c.stream = under
	}
	return errors.Join(conn.SetWriteDeadline(time.Time{}), conn.SetReadDeadline(time.Now().Add(l.greeting)))
}

// forgetCertificates follows a connection's last request. They are a quarter of the objects that each garbage collection
// would visit for it. TLS has the same lists, and reads them no more after its handshake.
func (c *served) forgetCertificates() {
	if state := c.tlsState; state != nil {
		clear(state.PeerCertificates)
		clear(state.VerifiedChains)
	}
}

// withTLSState gives requests what the HTTP server would if it did TLS itself.
func withTLSState(h http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if c, ok := servedOf(r.Context()); ok {
			r.TLS = c.tlsState
		}
		h.ServeHTTP(w, r)
	})
}

// ClientConfig is the TLS configuration for one connection to host. The server
// must have the role of a node, so that no client can pose as one.
func (n *Network) ClientConfig(host string) (*tls.Config, error) {
	c, err := n.credentials()
	if err != nil {
		return nil, err
	}
	return &tls.Config{
		MinVersion: tls.VersionTLS13, RootCAs: c.authorities, ServerName: host, DynamicRecordSizingDisabled: true,
		// Even a certificate of another CA is sent, so that the server can say what is wrong with it.
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &c.certificate, nil },
		VerifyConnection: func(state tls.ConnectionState) error {
			if role := certificateRole(state.PeerCertificates[0]); role != Node {
				return fmt.Errorf("the server's certificate has the role %v, not node", role)
			}
			return nil
		},
	}, nil
}

func (n *Network) handshake(ctx context.Context, conn net.Conn, address string) (net.Conn, error) {
	host, _, _ := net.SplitHostPort(address)
	config, err := n.ClientConfig(host)
	if err != nil {
		return nil, err
	}
	if own, err := n.credentials(); err == nil && certificateRole(own.chain[0]) == Node {
		config.NextProtos = []string{serverALPN, "http/1.1"}
	}
	secured := tls.Client(&recordConn{Conn: conn}, config)
	err = secured.HandshakeContext(ctx)
	if _, plain := errors.AsType[tls.RecordHeaderError](err); plain {
		err = errors.New("the server does not use TLS; leave out --tls-ca, --tls-cert and --tls-key")
	}
	return &dialedTLS{Conn: secured}, err
}

// dialedTLS reports why a server has refused the client's certificate. In TLS
// 1.3 that comes after the client's handshake has ended, so it may meet the first write.
type dialedTLS struct {
	*tls.Conn
	wrote atomic.Bool
}

// alertWait bounds the search for an alert, which has arrived already if there is one.
const alertWait = 50 * time.Millisecond

func (c *dialedTLS) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if err != nil && isAlert(err) {
		err = fmt.Errorf("the server refused this side's certificate: %w", err)
	}
	return n, err
}

func (c *dialedTLS) Write(p []byte) (int, error) {
	n, err := c.Conn.Write(p)
	if first := !c.wrote.Swap(true); first && err != nil && c.SetReadDeadline(time.Now().Add(alertWait)) == nil {
		// No request has been sent, so this cannot take a byte from an answer.
		if _, cause := c.Read(make([]byte, 1)); isAlert(cause) {
			err = cause
		}
	}
	return n, err
}

func isAlert(err error) bool {
	e, ok := errors.AsType[*net.OpError](err)
	return ok && e.Op == "remote error"
}
