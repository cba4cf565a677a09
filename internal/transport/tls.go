package transport

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"time"
)

// The files are read again when they are used after this long, which is how a
// renewed certificate takes effect without a restart.
const reloadAfter = time.Second

type credentials struct {
	certificate tls.Certificate
	authorities *x509.CertPool
	read        time.Time
}

type credentialFiles struct{ ca, cert, key string }

// loaded is shared by the process, so that a Network stays a plain value.
var loaded struct {
	sync.Mutex
	byFiles map[credentialFiles]credentials
}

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

// credentials keeps to the last good files while they are being replaced.
func (n *Network) credentials() (credentials, error) {
	files := credentialFiles{n.CA, n.Cert, n.Key}
	loaded.Lock()
	defer loaded.Unlock()
	c, known := loaded.byFiles[files]
	if known && time.Since(c.read) < reloadAfter {
		return c, nil
	}
	switch fresh, err := files.read(); {
	case err == nil:
		c = fresh
	case known:
		slog.Warn("keeping the TLS files that were read before", "error", err)
	default:
		return c, err
	}
	if c.read = time.Now(); loaded.byFiles == nil {
		loaded.byFiles = map[credentialFiles]credentials{}
	}
	loaded.byFiles[files] = c
	return c, nil
}

func (f credentialFiles) read() (c credentials, err error) {
	if f.ca == "" || f.cert == "" || f.key == "" {
		return c, errors.New("TLS needs all three of --tls-ca, --tls-cert and --tls-key")
	}
	if c.certificate, err = tls.LoadX509KeyPair(f.cert, f.key); err != nil {
		return c, fmt.Errorf("read the certificate %q and its key %q: %w", f.cert, f.key, err)
	}
	pem, err := os.ReadFile(f.ca)
	if err != nil {
		return c, fmt.Errorf("read the CA's certificate: %w", err)
	}
	if c.authorities = x509.NewCertPool(); !c.authorities.AppendCertsFromPEM(pem) {
		return c, fmt.Errorf("%q holds no certificate in PEM form", f.ca)
	}
	return c, nil
}

func (n *Network) serverConfig(*tls.ClientHelloInfo) (*tls.Config, error) {
	c, err := n.credentials()
	if err != nil {
		return nil, err
	}
	return &tls.Config{
		MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{c.certificate}, NextProtos: []string{"h2", "http/1.1"},
		ClientAuth: tls.RequireAndVerifyClientCert, ClientCAs: c.authorities, SessionTicketsDisabled: true,
	}, nil
}

// ClientConfig is the TLS configuration for one connection to host. The server
// must have the role of a node, so that no client can pose as one.
func (n *Network) ClientConfig(host string) (*tls.Config, error) {
	c, err := n.credentials()
	if err != nil {
		return nil, err
	}
	return &tls.Config{
		MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{c.certificate}, RootCAs: c.authorities, ServerName: host,
		DynamicRecordSizingDisabled: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			if role := certificateRole(state.PeerCertificates[0]); role != Node {
				return fmt.Errorf("the server's certificate has the role %v, not node", role)
			}
			return nil
		},
	}, nil
}
