package transport

import (
	"bufio"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func http2Text(kind, flags, stream byte, payload string) string {
	return string([]byte{0, byte(len(payload) >> 8), byte(len(payload)), kind, flags, 0, 0, 0, stream}) + payload
}

const (
	endStream = 0x1
	// getInHTTP2 is getRoot in HPACK.
	getInHTTP2 = "\x82\x86\x84\x01\x09localhost"
)

var http2Start = http2Preface + http2Text(0x4, 0, 0, "")

// secureNetwork has one certificate, which is its own authority.
func secureNetwork(t *testing.T) *Network {
	key, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	template := &x509.Certificate{
		Subject: pkix.Name{OrganizationalUnit: []string{Node.Unit()}}, IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)},
		NotAfter: time.Now().Add(time.Hour), IsCA: true, BasicConstraintsValid: true,
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	private, _ := x509.MarshalPKCS8PrivateKey(key)
	file := filepath.Join(t.TempDir(), "all.pem")
	text := append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: private})...)
	if err = errors.Join(err, os.WriteFile(file, text, 0o600)); err != nil {
		t.Fatal(err)
	}
	return &Network{CA: file, Cert: file, Key: file}
}

// inHTTP2 runs a test with and without TLS, on a connection that has sent its preface.
func inHTTP2(t *testing.T, name string, test func(t *testing.T, conn net.Conn, greeting time.Duration)) {
	for _, n := range []*Network{{}, secureNetwork(t)} {
		l := limits{connections: upTo(2), greeting: 2 * time.Second, idle: time.Hour, standstill: time.Hour}
		address := serveWith(t, n, l, func(http.ResponseWriter, *http.Request) {})
		t.Run(fmt.Sprintf("%s, TLS %v", name, n.Secure()), func(t *testing.T) {
			t.Parallel()
			conn, err := n.dial(t.Context(), address, false)
			if err != nil {
				t.Fatal(err)
			}
			defer conn.Close()
			_ = conn.SetDeadline(time.Now().Add(30 * time.Second))
			_, _ = io.WriteString(conn, http2Start)
			test(t, conn, l.greeting)
		})
	}
}

func TestHeadersInHTTP2ThatDoNotEndAreCut(t *testing.T) {
	first, later := http2Text(headersFrame, endHeaders|endStream, 1, getInHTTP2), http2Text(headersFrame, endHeaders|endStream, 3, getInHTTP2)
	unended := http2Text(headersFrame, endStream, 3, getInHTTP2)
	for name, text := range map[string]string{
		"half of the first":        first[:12],
		"the start of a later one": first + later[:2],
		"half of a later one":      first + later[:12],
		"no last continuation":     first + unended + http2Text(continuationFrame, 0, 3, ""),
	} {
		inHTTP2(t, name, func(t *testing.T, conn net.Conn, _ time.Duration) {
			_, _ = io.WriteString(conn, text)
			if _, err := io.ReadAll(conn); err != nil {
				t.Fatal(err)
			}
		})
	}
}

func TestAPauseBetweenRequestsInHTTP2IsNotCut(t *testing.T) {
	inHTTP2(t, "byte by byte", func(t *testing.T, conn net.Conn, greeting time.Duration) {
		for _, b := range []byte(http2Text(headersFrame, endStream, 1, getInHTTP2[:3]) + http2Text(continuationFrame, endHeaders, 1, getInHTTP2[3:]) + http2Text(0x6, 0, 0, "pingping")) {
			_, _ = conn.Write([]byte{b})
		}
		time.Sleep(greeting * 3 / 2)
		_, _ = io.WriteString(conn, http2Text(headersFrame, endHeaders|endStream, 3, getInHTTP2))
		answers := bufio.NewReader(conn)
		for start := make([]byte, http2FrameStart); start[3] != headersFrame || start[8] != 3; {
			if _, err := io.ReadFull(answers, start); err != nil {
				t.Fatal(err)
			}
			_, _ = answers.Discard(int(start[2]))
		}
	})
}
