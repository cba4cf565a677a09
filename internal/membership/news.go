package membership

import (
	"net/http"

	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/membership/feed"
)

// serveNews gives a node what this member knows to be committed, whether or not the service has a leader.
func (s *service) serveNews(w http.ResponseWriter, r *http.Request) {
	var since cluster.MapVersion
	if !transport.Number(w, r, "since", &since) {
		return
	}
	if news := s.newsSince(since); news != nil {
		transport.WriteJSON(w, news)
	} else {
		http.Error(w, "this member has no map to give", http.StatusServiceUnavailable)
	}
}

func (s *service) newsSince(since cluster.MapVersion) *feed.News {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.state == nil || !s.state.Placed() || s.state.Behind() {
		return nil
	}
	return &feed.News{Binding: s.state.Binding(), Delta: *s.state.Delta(since)}
}
