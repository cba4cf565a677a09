// Package certs makes a certificate authority, and certificates that carry a
// role. It never overwrites a key, and only a key's owner can read its file.
package certs

import (
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"time"
	"unicode/utf8"

	"example.com/catena/internal/base/net/transport"
)

// clockSkew lets a machine whose clock is behind accept a new certificate.
const clockSkew = time.Hour

// Files are the paths of a certificate and of its private key.
type Files struct{ Cert, Key string }

// Named returns NAME.crt and NAME.key in dir.
func Named(dir, name string) Files {
	return Files{filepath.Join(dir, name+".crt"), filepath.Join(dir, name+".key")}
}

// Authority signs certificates.
type Authority struct{ pair tls.Certificate }

// NewAuthority makes a CA, and writes it to files that must not exist.
func NewAuthority(f Files, until time.Time) (*Authority, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	// The random name tells two CAs apart while one replaces the other.
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: "Catena CA " + rand.Text()[:8]}, NotBefore: time.Now().Add(-clockSkew), NotAfter: until,
		IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true, KeyUsage: x509.KeyUsageCertSign,
	}
	signed, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, err
	}
	if err := f.create(encode(signed), key); err != nil {
		return nil, err
	}
	return LoadAuthority(f)
}

// LoadAuthority reads a CA, which may be an intermediate one made by another tool.
func LoadAuthority(f Files) (*Authority, error) {
	pair, err := tls.LoadX509KeyPair(f.Cert, f.Key)
	switch {
	case err != nil:
		return nil, fmt.Errorf("read the CA from %q and %q: %w", f.Cert, f.Key, err)
	case !pair.Leaf.IsCA:
		return nil, fmt.Errorf("%q is not a CA's certificate", f.Cert)
	case time.Now().After(pair.Leaf.NotAfter):
		return nil, fmt.Errorf("the CA %q expired at %s", f.Cert, pair.Leaf.NotAfter.Format(time.RFC3339))
	}
	return &Authority{pair}, nil
}

// Request describes a certificate.
type Request struct {
	Name string
	Role transport.Role
	// Prefixes, if there are any, limit the role to the partitions whose names start with one of them.
	Prefixes []string
	// Hosts are the names and IP addresses at which a node is reached.
	Hosts []string
	// Until is when the certificate ends, unless its CA ends earlier.
	Until time.Time
}

// A certificate is sent in each handshake, and its prefixes are tried in turn for each call.
const (
	maxPrefixes = 64
	maxPrefix   = 128
)

// units returns the organizational units that give the role.
func (r Request) units() (units []string, _ error) {
	switch {
	case len(r.Prefixes) == 0:
		return []string{r.Role.Unit()}, nil
	case !r.Role.TakesPrefixes():
		return nil, fmt.Errorf("only a reader or a writer can be limited to partitions; the role %v acts on the whole cluster", r.Role)
	case len(r.Prefixes) > maxPrefixes:
		return nil, fmt.Errorf("there are %d prefixes, over the limit of %d", len(r.Prefixes), maxPrefixes)
	}
	for _, prefix := range r.Prefixes {
		if prefix == "" || len(prefix) > maxPrefix || !utf8.ValidString(prefix) {
			return nil, fmt.Errorf("the prefix %.200q is not 1 to %d bytes of UTF-8", prefix, maxPrefix)
		}
		if whole := transport.Separated(prefix); whole != prefix {
			return nil, fmt.Errorf("the prefix %q may begin another game's name; end it with a separator, as in %q", prefix, whole)
		}
		units = append(units, r.Role.UnitWithin(prefix))
	}
	return units, nil
}

// Issue makes a key and its certificate, and writes them to files that must
// not exist. It returns when the certificate ends.
func (a *Authority) Issue(f Files, r Request) (time.Time, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return time.Time{}, err
	}
	chain, until, err := a.sign(r, key.Public())
	if err != nil {
		return until, err
	}
	return until, f.create(chain, key)
}

// Renew replaces a certificate and keeps its key, so that one rename makes the change.
func (a *Authority) Renew(f Files, r Request) (time.Time, error) {
	old, err := tls.LoadX509KeyPair(f.Cert, f.Key)
	if err != nil {
		return time.Time{}, fmt.Errorf("read the certificate to renew: %w", err)
	}
	if old.Leaf.IsCA {
		return time.Time{}, fmt.Errorf("%q is a CA's certificate, which is never replaced", f.Cert)
	}
	if had := new(transport.HolderOf(old.Leaf)).Prefixes(); len(had) > 0 && len(r.Prefixes) == 0 {
		return time.Time{}, fmt.Errorf("%q is limited to the prefixes %q, and a renewal never lifts that; give --partitions again", f.Cert, had)
	}
	chain, until, err := a.sign(r, old.Leaf.PublicKey)
	if err != nil {
		return until, err
	}
	next := f.Cert + ".new"
	_ = os.Remove(next) // an interrupted renewal may have left it
	// Unless it is synced before the rename, a power loss could leave neither certificate.
	if err := createFile(next, chain, 0o644); err != nil {
		return until, err
	}
	return until, os.Rename(next, f.Cert)
}

var hostName = regexp.MustCompile(`^(\*\.)?[A-Za-z0-9_-]+(\.[A-Za-z0-9_-]+)*$`)

// sign returns a certificate in PEM form, followed by any intermediate CAs.
func (a *Authority) sign(r Request, key crypto.PublicKey) (chain []byte, until time.Time, err error) {
	if until = r.Until; until.After(a.pair.Leaf.NotAfter) {
		until = a.pair.Leaf.NotAfter
	}
	units, err := r.units()
	if err != nil {
		return nil, until, err
	}
	template := &x509.Certificate{
		Subject:   pkix.Name{CommonName: r.Name, OrganizationalUnit: units},
		NotBefore: time.Now().Add(-clockSkew), NotAfter: until, BasicConstraintsValid: true,
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	switch {
	case r.Role == transport.Node && len(r.Hosts) == 0:
		return nil, until, errors.New("a node's certificate needs --hosts: the names or IP addresses at which others reach it")
	case r.Role == transport.Node:
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	case len(r.Hosts) > 0:
		return nil, until, fmt.Errorf("only a node's certificate has hosts, and this one has the role %v", r.Role)
	}
	for _, host := range r.Hosts {
		switch ip := net.ParseIP(host); {
		case ip != nil:
			template.IPAddresses = append(template.IPAddresses, ip)
		case hostName.MatchString(host):
			template.DNSNames = append(template.DNSNames, host)
		default:
			return nil, until, fmt.Errorf("%q is not a host name or an IP address, without a port", host)
		}
	}
	signed, err := x509.CreateCertificate(rand.Reader, template, a.pair.Leaf, key, a.pair.PrivateKey)
	if err != nil {
		return nil, until, err
	}
	if bytes.Equal(a.pair.Leaf.RawIssuer, a.pair.Leaf.RawSubject) {
		return encode(signed), until, nil
	}
	return append(encode(signed), encode(a.pair.Certificate...)...), until, nil
}

func encode(certificates ...[]byte) (text []byte) {
	for _, c := range certificates {
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: c})...)
	}
	return text
}

// create writes both files or neither.
func (f Files) create(certificate []byte, key crypto.PrivateKey) error {
	secret, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(f.Key), 0o700); err != nil {
		return err
	}
	if err := createFile(f.Key, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: secret}), 0o600); err != nil {
		return err
	}
	if err := createFile(f.Cert, certificate, 0o644); err != nil {
		return errors.Join(err, os.Remove(f.Key))
	}
	return nil
}

func createFile(path string, data []byte, mode fs.FileMode) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("%q is left as it is: %w", path, fs.ErrExist)
	} else if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return nil
}
