package transport

import (
	"context"
	"errors"
	"net"
	"slices"
	"testing"
)

func silentListener(t *testing.T) net.Listener {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = l.Close() })
	return l
}

// scriptedDNS has each look-up wait for the next answer.
type scriptedDNS chan dnsAnswer

type dnsAnswer struct {
	ips []string
	err error
}

func (d scriptedDNS) lookUp(string) (found []net.IPAddr, _ error) {
	answer := <-d
	for _, ip := range answer.ips {
		found = append(found, net.IPAddr{IP: net.ParseIP(ip)})
	}
	return found, answer.err
}

func TestAHostIsFoundThroughSlowAndFailingDNS(t *testing.T) {
	dns := make(scriptedDNS)
	defer close(dns)
	n := newNames(dns.lookUp)
	expect := func(want string) {
		t.Helper()
		if got, err := n.find(t.Context(), "db:1"); !slices.Equal(got, []string{want}) {
			t.Fatalf("got %q and %v, want %s", got, err, want)
		}
	}
	// answer ends the look-up under way. It would hang if there were none.
	answer := func(a dnsAnswer) {
		n.mu.Lock()
		s := n.pending["db"]
		n.mu.Unlock()
		dns <- a
		<-s.done
	}
	giveUp := func() {
		t.Helper()
		ctx, cancel := context.WithTimeout(t.Context(), 2*freshWait)
		defer cancel()
		if got, err := n.find(ctx, "db:1"); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("got %q and %v before any answer", got, err)
		}
	}
	giveUp()
	giveUp()
	answer(dnsAnswer{ips: []string{"127.0.0.1"}})
	expect("127.0.0.1:1")
	answer(dnsAnswer{err: &net.DNSError{IsTimeout: true}})
	expect("127.0.0.1:1")
	answer(dnsAnswer{ips: []string{"127.0.0.2"}})
	expect("127.0.0.2:1")
	answer(dnsAnswer{err: &net.DNSError{IsNotFound: true}})
	giveUp()
}

func TestEachAddressOfAHostIsTried(t *testing.T) {
	_, port, _ := net.SplitHostPort(silentListener(t).Addr().String())
	dns := make(scriptedDNS, 1)
	dns <- dnsAnswer{ips: []string{"127.0.0.2", "127.0.0.1"}}
	conn, err := connect(t.Context(), newNames(dns.lookUp), "db:"+port)
	if err != nil {
		t.Fatal(err)
	}
	_ = conn.Close()
}
