package transport

import (
	"testing"
	"time"
)

func TestNoHandshakeGetsAnEndedCertificateWhileItsRenewalIsRead(t *testing.T) {
	s, renewed := &source{readAt: time.Now().Add(time.Hour)}, &credentials{expiry: time.Now().Add(time.Hour)}
	s.current.Store(&credentials{expiry: time.Now()})
	s.reloading.Lock()
	// Nothing shows that a caller waits, so it is given the time to do wrong.
	time.AfterFunc(50*time.Millisecond, func() {
		s.current.Store(renewed)
		s.reloading.Unlock()
	})
	if s.refresh() != renewed {
		t.Error("it has got the ended one")
	}
}
