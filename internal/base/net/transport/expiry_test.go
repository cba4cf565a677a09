package transport_test

import (
	"io"
	"testing"
	"time"

	"example.com/catena/internal/base/cpu/rounds"
	"example.com/catena/internal/base/net/certs"
	"example.com/catena/internal/base/net/transport"
)

func TestAConnectionEndsWithItsCallersCertificate(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	check(t, certs.Local(dir).Make())
	authority, err := certs.LoadAuthority(certs.Named(dir, certs.AuthorityName))
	check(t, err)
	short := certs.Request{Name: "writer", Role: transport.Writer, Until: time.Now().Add(8 * time.Second).Truncate(time.Second)}
	_, err = authority.Renew(certs.Named(dir, short.Name), short)
	check(t, err)
	dialed, accepted := pairWith(t, certs.Local(dir), transport.Writer, inPieces)
	pool, err := rounds.Start(1)
	check(t, err)
	defer pool.Close()
	ended := make(chan error, 1)
	go func() { ended <- transport.NewInlet(pool, accepted, make(bodies)).Run(t.Context()) }()
	select {
	case err := <-ended:
		t.Log(err)
	case <-time.After(time.Minute):
		t.Fatal("the connection has outlasted its certificate")
	}
	if early := time.Until(short.Until); early > time.Second {
		t.Errorf("it ended %v early", early)
	}
	if n, _ := io.Copy(io.Discard, dialed); n > 0 {
		t.Errorf("the caller got %d bytes", n)
	}
}
