package transport

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

// The files are read again when they are used after this long, which is how a
// renewed certificate takes effect without a restart.
const reloadAfter = time.Second

type credentials struct {
	certificate tls.Certificate
	authorities *x509.CertPool
}

type credentialFiles struct{ ca, cert, key string }

// source keeps the last good contents of some files while they are being replaced.
type source struct {
	current atomic.Pointer[credentials]

	// Whoever holds reloading reads the files, and nobody else waits for that:
	// a stalled disk must not stop every handshake.
	reloading sync.Mutex
	readAt    time.Time
	complaint string
}

// sources maps credentialFiles to *source. It is shared by the process, so that
// a Network stays a plain value.
var sources sync.Map

func (n *Network) credentials() (*credentials, error) {
	files := credentialFiles{n.CA, n.Cert, n.Key}
	if s, known := sources.Load(files); known {
		return s.(*source).refresh(files), nil
	}
	c, err := files.read()
	if err != nil {
		return nil, err
	}
	s := &source{readAt: time.Now()}
	s.current.Store(c)
	sources.Store(files, s)
	return c, nil
}

func (s *source) refresh(files credentialFiles) *credentials {
	if !s.reloading.TryLock() {
		return s.current.Load()
	}
	defer s.reloading.Unlock()
	if time.Since(s.readAt) < reloadAfter {
		return s.current.Load()
	}
	s.readAt = time.Now()
	fresh, err := files.read()
	if err == nil {
		err = fresh.canSucceed(s.current.Load())
	}
	if err == nil {
		s.complaint = ""
		s.current.Store(fresh)
	} else if err.Error() != s.complaint {
		s.complaint = err.Error()
		slog.Warn("keeping the TLS files that were read before", "certificate", files.cert, "error", err)
	}
	return s.current.Load()
}

// canSucceed keeps a wrong file from cutting a running server off.
func (c *credentials) canSucceed(old *credentials) error {
	if old.checkServer("") != nil {
		return nil
	}
	return c.checkServer("")
}

// checkServer returns an error unless peers that trust the same CAs would
// accept the certificate from a server, at host if that is not empty.
func (c *credentials) checkServer(host string) error {
	leaf := c.certificate.Leaf
	if role := certificateRole(leaf); role != Node {
		return fmt.Errorf("it has the role %v, and a server needs the role node (OU=%s)", role, Node.Unit())
	}
	options := x509.VerifyOptions{DNSName: host, Roots: c.authorities, Intermediates: x509.NewCertPool()}
	for _, raw := range c.certificate.Certificate[1:] {
		intermediate, err := x509.ParseCertificate(raw)
		if err != nil {
			return err
		}
		options.Intermediates.AddCert(intermediate)
	}
	for _, usage := range []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth} {
		options.KeyUsages = []x509.ExtKeyUsage{usage}
		if _, err := leaf.Verify(options); err != nil {
			return err
		}
	}
	return nil
}

func (f credentialFiles) read() (*credentials, error) {
	if f.ca == "" || f.cert == "" || f.key == "" {
		return nil, errors.New("TLS needs all three of --tls-ca, --tls-cert and --tls-key")
	}
	certificate, err := tls.LoadX509KeyPair(f.cert, f.key)
	if err != nil {
		return nil, fmt.Errorf("read the certificate %q and its key %q: %w", f.cert, f.key, err)
	}
	switch leaf := certificate.Leaf; {
	case time.Now().After(leaf.NotAfter):
		return nil, fmt.Errorf("the certificate %q expired at %s", f.cert, leaf.NotAfter.Format(time.RFC3339))
	case time.Now().Before(leaf.NotBefore):
		return nil, fmt.Errorf("the certificate %q is not valid until %s", f.cert, leaf.NotBefore.Format(time.RFC3339))
	}
	pem, err := os.ReadFile(f.ca)
	if err != nil {
		return nil, fmt.Errorf("read the CA's certificate: %w", err)
	}
	authorities := x509.NewCertPool()
	if !authorities.AppendCertsFromPEM(pem) {
		return nil, fmt.Errorf("%q holds no certificate in PEM form", f.ca)
	}
	return &credentials{certificate, authorities}, nil
}
