package group

import (
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/catena/internal/base/sleep"
)

// farAway adds a handshake to each request until one has lasted through it.
type farAway struct {
	http.RoundTripper
	connected sync.Map
}

func (f *farAway) RoundTrip(r *http.Request) (*http.Response, error) {
	if _, known := f.connected.Load(r.URL.Host); !known && !sleep.For(r.Context(), surveyTimeout*3/2) {
		return nil, r.Context().Err()
	}
	f.connected.Store(r.URL.Host, true)
	return f.RoundTripper.RoundTrip(r)
}

func TestASurveyComesToReachMembersWhoseHandshakeOutlastsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := startWorld(t, 3)
		asker := w.members[0]
		asker.stop()
		g, err := asker.open()
		if err != nil {
			t.Fatal(err)
		}
		defer g.Close()
		g.client = &http.Client{Transport: &farAway{RoundTripper: asker}}
		g.Survey(t.Context())
		time.Sleep(time.Second)
		for _, s := range g.Survey(t.Context()) {
			if !s.Reached && s.Address != asker.address {
				t.Errorf("%s is not reached", s.Address)
			}
		}
	})
}
