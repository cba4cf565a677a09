package contract

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"
)

func sure[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// sign returns a certificate for the loopback address, or that of a CA if it has no units. Without a parent it is a root.
func sign(parent *tls.Certificate, name string, units ...string) *tls.Certificate {
	key := sure(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: name, OrganizationalUnit: units}, NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(time.Hour),
		BasicConstraintsValid: true, IsCA: true, KeyUsage: x509.KeyUsageCertSign, SubjectKeyId: []byte(name),
	}
	if len(units) > 0 {
		template.IsCA, template.KeyUsage, template.IPAddresses = false, x509.KeyUsageDigitalSignature, []net.IP{net.IPv4(127, 0, 0, 1)}
		template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}
	}
	if parent == nil {
		parent = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	der := sure(x509.CreateCertificate(rand.Reader, template, parent.Leaf, key.Public(), parent.PrivateKey))
	return &tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key, Leaf: sure(x509.ParseCertificate(der))}
}

// sending returns the certificate as a server has it that also sends those of these CAs.
func sending(cert *tls.Certificate, authorities ...*tls.Certificate) *tls.Certificate {
	for _, authority := range authorities {
		cert.Certificate = append(cert.Certificate, authority.Leaf.Raw)
	}
	return cert
}

// serveTLS stands before the shared cluster. It shows one certificate on connections of HTTP/2, and the other on the rest.
func serveTLS(t *testing.T, http2, others *tls.Certificate) string {
	listener := sure(tls.Listen("tcp", "127.0.0.1:0", &tls.Config{
		NextProtos: []string{"h2", "http/1.1"}, ClientAuth: tls.RequireAnyClientCert,
		GetCertificate: func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
			if slices.Contains(hello.SupportedProtos, "h2") {
				return http2, nil
			}
			return others, nil
		},
	}))
	t.Cleanup(func() { listener.Close() })
	pass := func(to, from net.Conn) {
		_, _ = io.Copy(to, from) // the client reports what fails
		to.Close()
	}
	go func() {
		for caller, err := listener.Accept(); err == nil; caller, err = listener.Accept() {
			node := sure(net.Dial("tcp", address))
			go pass(node, caller)
			go pass(caller, node)
		}
	}()
	return listener.Addr().String()
}

// tryCertificates runs a program that makes one read and prints how it ended. Its further arguments are
// an address, a timeout in seconds, and the files of the CA, the certificate and the key.
func tryCertificates(t *testing.T, program string, args ...string) {
	const applied, noRole, untrusted = "^APPLIED", "^RETRYABLE.*role node", "^RETRYABLE.*(verify|sign(ed|ature)|not trusted|issuer)"
	root := sign(nil, "root")
	issuing := sign(root, "issuing")
	node := func(authority *tls.Certificate) *tls.Certificate { return sign(authority, "db", "catena-node") }
	for name, c := range map[string]struct {
		trusted, server *tls.Certificate
		want            string
	}{
		"a root":                        {root, node(root), applied},
		"a root above the issuer":       {root, sending(node(issuing), issuing), applied},
		"a CA that is no root":          {issuing, node(issuing), applied},
		"a chain that goes past the CA": {issuing, sending(node(issuing), issuing, root), applied},
		"two units":                     {root, sign(root, "db", "games", "catena-node"), applied},
		"a CA above ours":               {issuing, sending(node(root), root), untrusted},
		"a CA with the name of ours":    {issuing, sending(node(sign(root, "issuing")), issuing), untrusted},
		"no role beyond the greeting":   {root, sign(root, "db", "catena-writer"), noRole},
	} {
		t.Run(name, func(t *testing.T) {
			greeter, own, dir := c.server, sign(c.trusted, "game", "catena-writer"), t.TempDir()
			if c.want == noRole {
				greeter = node(root)
			}
			file := func(name, kind string, der []byte) string {
				path := filepath.Join(dir, name)
				if err := os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}), 0o600); err != nil {
					t.Fatal(err)
				}
				return path
			}
			files := []string{
				file("ca", "CERTIFICATE", c.trusted.Leaf.Raw), file("cert", "CERTIFICATE", own.Leaf.Raw),
				file("key", "PRIVATE KEY", sure(x509.MarshalPKCS8PrivateKey(own.PrivateKey))),
			}
			front := serveTLS(t, c.server, greeter)
			// On a slow machine the time runs out before the client has its answer.
			for seconds := 1; ; seconds *= 4 {
				cmd := exec.CommandContext(t.Context(), program, slices.Concat(args, []string{front, fmt.Sprint(seconds)}, files)...)
				cmd.Stderr, cmd.Env = os.Stderr, append(os.Environ(), "HOME="+dir)
				out, err := cmd.Output()
				if err == nil && regexp.MustCompile(c.want).Match(out) {
					return
				} else if err != nil || seconds > 60 || regexp.MustCompile(applied).Match(out) {
					t.Fatalf("the read ended with %s (%v), not with %s", out, err, c.want)
				}
			}
		})
	}
}

func TestCertificatesInPython(t *testing.T) {
	tryCertificates(t, needPython(t), "../../../clients/python/test/reach.py")
}

func TestCertificatesInCSharp(t *testing.T) {
	needCSharp(t)
	tryCertificates(t, "dotnet", filepath.Join(os.Getenv("TEST_CSHARP"), "Catena.Tests.dll"), "reach")
}

func TestCertificatesInTypeScript(t *testing.T) {
	const program = "../../../clients/typescript/dist/test/reach.js"
	if _, err := os.Stat(program); err != nil {
		t.Skip("this needs `npm run build` in clients/typescript")
	}
	tryCertificates(t, "node", program)
}
