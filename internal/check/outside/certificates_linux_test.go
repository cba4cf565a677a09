package outside

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"example.com/catena/internal/base/net/certs"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

func TestARenewalForTheWrongHostIsNotAdopted(t *testing.T) {
	testcluster.Parallel(t)
	r := start(t, testcluster.Options{Settings: launch.Settings{Nodes: 3}, TLS: true})
	authority, err := certs.LoadAuthority(certs.Named(string(r.Certs()), certs.AuthorityName))
	must(t, err)
	renew := func(host string) time.Time {
		request := certs.Request{Name: "node", Role: transport.Node, Hosts: []string{host}, Until: time.Now().Add(time.Hour)}
		until, err := authority.Renew(certs.Named(string(r.Certs()), "node"), request)
		must(t, err)
		return until
	}
	renew("other.catena.test")
	for _, p := range r.All() {
		r.await(p.Name+" complains of the host", func() bool {
			_, err := r.get(p, "/healthz")
			must(t, err)
			return strings.Contains(p.LogTail(50), "keeping the TLS files")
		})
	}
	r.awaitExpiry(renew("127.0.0.1"))
}

func (r *rig) awaitExpiry(want time.Time) {
	r.Helper()
	line := fmt.Sprintf("certificate_expiry_timestamp_seconds %g\n", float64(want.Unix()))
	for _, p := range r.All() {
		r.await(p.Name+" shows "+line, func() bool {
			metrics, err := r.get(p, "/metrics")
			must(r.T, err)
			return strings.Contains(metrics, line)
		})
	}
}

func TestTheExpiryMetricCountsTheWholeChain(t *testing.T) {
	testcluster.Parallel(t)
	r := start(t, testcluster.Options{Settings: launch.Settings{Nodes: 3}, TLS: true})
	files := r.Certs().Network(transport.Node)
	trusted, err := os.ReadFile(files.CA)
	must(t, err)
	own, err := tls.LoadX509KeyPair(files.Cert, files.Key)
	must(t, err)
	public, key, err := ed25519.GenerateKey(rand.Reader)
	must(t, err)
	sign := func(c, parent *x509.Certificate, subjectKey any) string {
		signed, err := x509.CreateCertificate(rand.Reader, c, parent, subjectKey, key)
		must(t, err)
		return string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: signed}))
	}
	authority := func(name string, life time.Duration) *x509.Certificate {
		return &x509.Certificate{Subject: pkix.Name{CommonName: name}, NotAfter: time.Now().Add(life), IsCA: true, BasicConstraintsValid: true}
	}
	leaf := *own.Leaf
	leaf.SignatureAlgorithm, leaf.AuthorityKeyId = x509.PureEd25519, nil
	root := authority("root", 2*time.Hour)
	write(t, files.CA+".new", string(trusted)+sign(root, root, public))
	must(t, os.Rename(files.CA+".new", files.CA))
	// This process has read the file too, and reads it again only after a second.
	time.Sleep(time.Second)

	early, late := authority("early", time.Hour), authority("late", 3*time.Hour)
	for intermediate, first := range map[*x509.Certificate]*x509.Certificate{early: early, late: root} {
		write(t, files.Cert+".new", sign(&leaf, intermediate, leaf.PublicKey)+sign(intermediate, root, public))
		must(t, os.Rename(files.Cert+".new", files.Cert))
		r.awaitExpiry(first.NotAfter)
	}
}
