package transport

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// The files are read again when they are used after this long, which is how a
// renewed certificate takes effect without a restart.
const reloadAfter = time.Second

// nearEnd is how long before its end a peer's clock may take a certificate for ended.
const nearEnd = time.Minute

type credentials struct {
	certificate tls.Certificate
	authorities *x509.CertPool
	// chain is the certificate and its intermediates.
	chain []*x509.Certificate
	// expiry is when peers that trust the same CAs will stop accepting it.
	expiry time.Time
	// serving is made once, so that a crowd of connections has few.
	serving atomic.Pointer[tls.Config]
}

type credentialFiles struct{ ca, cert, key string }

// source keeps the last good contents of some files while they are being replaced.
type source struct {
	files   credentialFiles
	current atomic.Pointer[credentials]
	// hosts has a key for each host at which the process serves with these files.
	hosts sync.Map

	// Whoever holds reloading reads the files, and others wait for that only if the
	// certificate is of no more use: a stalled disk must not stop every handshake.
	reloading sync.Mutex
	readAt    time.Time
	complaint string
}

// sources maps credentialFiles to *source. It is shared by the process, so that
// a Network stays a plain value.
var sources sync.Map

func (n *Network) credentials() (*credentials, error) {
	s, err := n.source()
	if err != nil {
		return nil, err
	}
	return s.refresh(), nil
}

// HasRole reports whether this side's own certificate has a role, so that a command can stop before it has changed anything.
func (n *Network) HasRole(need Role) (bool, error) {
	if n.Cert == "" {
		return true, nil
	}
	c, err := n.credentials()
	return err == nil && certificateRole(c.chain[0]) >= need, err
}

func (n *Network) source() (*source, error) {
	files := credentialFiles{n.CA, n.Cert, n.Key}
	if s, known := sources.Load(files); known {
		return s.(*source), nil
	}
	c, err := files.read()
	if err != nil {
		return nil, err
	}
	s := &source{files: files, readAt: time.Now()}
	s.current.Store(c)
	first, _ := sources.LoadOrStore(files, s)
	return first.(*source), nil
}

func (s *source) refresh() *credentials {
	if time.Until(s.current.Load().expiry) < nearEnd {
		s.reloading.Lock()
	} else if !s.reloading.TryLock() {
		return s.current.Load()
	}
	defer s.reloading.Unlock()
	if time.Since(s.readAt) < reloadAfter {
		return s.current.Load()
	}
	s.readAt = time.Now()
	fresh, err := s.files.read()
	if err == nil {
		err = s.checkRenewal(fresh)
	}
	if err == nil {
		s.complaint = ""
		s.current.Store(fresh)
	} else if err.Error() != s.complaint {
		s.complaint = err.Error()
		slog.Warn("keeping the TLS files that were read before", "certificate", s.files.cert, "error", err)
	}
	return s.current.Load()
}

// checkRenewal keeps a wrong file from cutting a running server off.
func (s *source) checkRenewal(fresh *credentials) error {
	for host := range s.hosts.Range {
		if err := fresh.checkServer(host.(string)); err != nil {
			return err
		}
	}
	return nil
}

// checkServer returns an error unless peers that trust the same CAs would
// accept the certificate from a server, at host.
func (c *credentials) checkServer(host string) error {
	leaf := c.certificate.Leaf
	if role := certificateRole(leaf); role != Node {
		return fmt.Errorf("it has the role %v, and a server needs the role node (OU=%s)", role, Node.Unit())
	}
	for _, usage := range []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth} {
		if _, err := c.verify(host, usage); err != nil {
			return err
		}
	}
	return nil
}

// verify returns each chain from the certificate to a CA.
func (c *credentials) verify(host string, usage x509.ExtKeyUsage) ([][]*x509.Certificate, error) {
	options := x509.VerifyOptions{DNSName: host, Roots: c.authorities, Intermediates: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{usage}}
	for _, intermediate := range c.chain[1:] {
		options.Intermediates.AddCert(intermediate)
	}
	return c.chain[0].Verify(options)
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
	chain, err := x509.ParseCertificates(slices.Concat(certificate.Certificate...))
	if err != nil {
		return nil, fmt.Errorf("read the intermediates in %q: %w", f.cert, err)
	}
	c := &credentials{certificate: certificate, authorities: authorities, chain: chain}
	c.expiry = c.findExpiry()
	return c, nil
}
