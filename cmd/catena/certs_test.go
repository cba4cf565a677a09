package main

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"os"
	"path/filepath"
	"testing"
	"time"

	"example.com/catena/internal/base/net/certs"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/check/testcluster"
)

func (s shell) contents(path string) string {
	s.Helper()
	data, err := os.ReadFile(path)
	s.must(err)
	return string(data)
}

func TestCertsNeverOverwritesAKey(t *testing.T) {
	testcluster.Parallel(t)
	s, dir := newShell(t, ""), filepath.Join(t.TempDir(), "certs")
	in := func(args ...string) []string { return append([]string{"certs"}, append(args, "--dir", dir)...) }
	s.fails(failure, "catena certs ca", in("issue", "shop", "--role", "writer")...)
	s.ok(in("ca")...)
	s.ok(in("issue", "db1", "--role", "node", "--hosts", "db1.example,10.0.0.1")...)
	ca, node := certs.Named(dir, "ca"), certs.Named(dir, "db1")
	kept, first := s.contents(ca.Cert)+s.contents(ca.Key)+s.contents(node.Key), s.contents(node.Cert)

	s.fails(failure, "already exists", in("ca")...)
	s.fails(failure, "--renew", in("issue", "db1", "--role", "admin")...)
	s.fails(failure, "never replaced", in("issue", "ca", "--role", "admin", "--renew")...)
	s.fails(failure, "needs --hosts", in("issue", "db2", "--role", "node")...)
	s.fails(failure, "without a port", in("issue", "db2", "--role", "node", "--hosts", "db2:7400")...)
	s.fails(failure, "only a node's", in("issue", "shop", "--role", "writer", "--hosts", "db2")...)
	s.fails(failure, "not a CA's", in("issue", "shop", "--role", "writer", "--ca-cert", node.Cert, "--ca-key", node.Key)...)
	s.fails(usage, "the roles are", in("issue", "shop", "--role", "king")...)
	s.fails(usage, "cannot name a file", in("issue", "../shop", "--role", "writer")...)
	s.ok(in("issue", "db1", "--role", "node", "--hosts", "db9.example", "--renew")...)

	if kept != s.contents(ca.Cert)+s.contents(ca.Key)+s.contents(node.Key) || first == s.contents(node.Cert) {
		t.Error("a key or the CA has changed, or the renewed certificate has not")
	}
	s.must((&transport.Network{CA: ca.Cert, Cert: node.Cert, Key: node.Key}).CheckServer("db9.example:7400"))
	for _, key := range []string{ca.Key, node.Key} {
		if info, err := os.Stat(key); err != nil || info.Mode().Perm() != 0o600 {
			t.Errorf("%s: %v, %v", key, info, err)
		}
	}
	if left, _ := os.ReadDir(dir); len(left) != 4 {
		t.Errorf("the folder holds %v", left)
	}
}

func TestCertsSignsWithAnExistingIntermediateCA(t *testing.T) {
	testcluster.Parallel(t)
	s, dir := newShell(t, ""), t.TempDir()
	var parent *x509.Certificate
	var parentKey *ecdsa.PrivateKey
	for _, name := range []string{"root", "games"} {
		key, err := ecdsa.GenerateKey(elliptic.P384(), rand.Reader)
		s.must(err)
		ca := &x509.Certificate{Subject: pkix.Name{CommonName: name}, NotAfter: time.Now().Add(time.Hour), IsCA: true, BasicConstraintsValid: true}
		if parent == nil {
			parent, parentKey = ca, key
		}
		signed, err := x509.CreateCertificate(rand.Reader, ca, parent, key.Public(), parentKey)
		s.must(err)
		secret, err := x509.MarshalECPrivateKey(key)
		s.must(err)
		s.must(os.WriteFile(certs.Named(dir, name).Cert, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: signed}), 0o600))
		s.must(os.WriteFile(certs.Named(dir, name).Key, pem.EncodeToMemory(&pem.Block{Type: "EC PRIVATE KEY", Bytes: secret}), 0o600))
	}
	games, node := certs.Named(dir, "games"), certs.Named(dir, "db1")
	s.ok("certs", "issue", "db1", "--role", "node", "--hosts", "db1", "--dir", dir, "--ca-cert", games.Cert, "--ca-key", games.Key)
	s.must((&transport.Network{CA: certs.Named(dir, "root").Cert, Cert: node.Cert, Key: node.Key}).CheckServer("db1:7400"))
}
