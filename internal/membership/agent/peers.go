package agent

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"time"

	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/sleep"
	"example.com/catena/internal/membership/feed"
)

// A forced recovery may go on without a chain that is still running, and only a newer map stops that. So a node
// that no leader feeds takes the map from any process that has it. It asks the others in turn, and since it
// cannot ask those that joined after its own map, the nodes also offer theirs to those that show as down.
// The members' addresses come along, since all that the node knows may have been replaced.

const (
	// exchangeEvery grows by exchangeShare for each node, which bounds the calls of a whole cluster.
	exchangeEvery, exchangeShare = 100 * time.Millisecond, 2 * time.Millisecond
	// offerChance is shared by all nodes, in each of their turns.
	offerChance     = 0.2
	exchangeTimeout = 5 * time.Second
)

// unfed reports whether the node gets no maps from a leader.
func (a *Agent) unfed() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.leader == nil || a.leader.foreign || a.refusal != ""
}

func (a *Agent) exchangeMaps(ctx context.Context) {
	client := a.options.Network.HTTPClient()
	var due []string
	for pause, wasUnfed := exchangeEvery, false; sleep.For(ctx, pause); {
		m, unfed := a.Map(), a.unfed()
		if m == nil {
			// The node runs no chain.
			continue
		}
		if unfed {
			a.relink(ctx)
		}
		pause = exchangeEvery + time.Duration(len(m.Nodes))*exchangeShare
		if unfed != wasUnfed {
			wasUnfed, due = unfed, nil
			continue
		}
		if !unfed && rand.Float64()*float64(len(m.Nodes)) > offerChance {
			continue
		}
		if len(due) == 0 {
			due = a.partners(m, unfed)
		}
		if len(due) > 0 {
			address := due[0]
			due = due[1:]
			a.workers.Go(func() { _ = a.exchange(ctx, client, address, !unfed) })
		}
	}
}

// partners returns, shuffled, the processes that may have a newer map, or if the node is fed, those that may need one.
func (a *Agent) partners(m *cluster.Map, unfed bool) (addresses []string) {
	if unfed {
		_, addresses = relay{a}.members()
	}
	for _, n := range m.Nodes {
		if n.Name != a.options.Registration.Node && n.Address != "" && (unfed || n.State == cluster.NodeDown) {
			addresses = append(addresses, n.Address)
		}
	}
	rand.Shuffle(len(addresses), func(i, j int) { addresses[i], addresses[j] = addresses[j], addresses[i] })
	return addresses
}

// exchange takes the other process's map if that is newer, and otherwise may offer it this node's.
func (a *Agent) exchange(ctx context.Context, client *http.Client, address string, offer bool) error {
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	call := func(method string, since cluster.MapVersion, body io.Reader) (io.ReadCloser, error) {
		req, err := http.NewRequestWithContext(ctx, method, fmt.Sprint(a.options.Network.URL(address, feed.NewsPath), "?since=", since), body)
		if err != nil {
			return nil, err
		}
		req.Close = true
		req.Header.Set(transport.ClusterHeader, string(a.Map().Cluster))
		return transport.Fetch(client, req)
	}
	since := a.Map().Version
	answer, err := call(http.MethodGet, since, nil)
	if err != nil {
		return err
	}
	defer answer.Close()
	theirs, err := a.takeNews(since, answer)
	if err != nil || !offer || theirs >= since {
		return err
	}
	news, err := json.Marshal(a.news(theirs))
	if err != nil {
		return err
	}
	if answer, err = call(http.MethodPost, theirs, bytes.NewReader(news)); err != nil {
		return err
	}
	return answer.Close()
}

// news needs a map.
func (a *Agent) news(since cluster.MapVersion) feed.News {
	_, delta := a.mirror.since(since)
	a.mu.Lock()
	defer a.mu.Unlock()
	return feed.News{Binding: *a.binding.Load(), Delta: *delta, Roster: a.rosters.own}
}

// takeNews reads another process's news, acts on it if no leader feeds this node, and returns its version.
func (a *Agent) takeNews(since cluster.MapVersion, body io.Reader) (cluster.MapVersion, error) {
	var news feed.News
	if err := json.NewDecoder(io.LimitReader(body, feed.MaxNews)).Decode(&news); err != nil {
		return 0, fmt.Errorf("read a map: %w", err)
	}
	a.takeRoster(&news)
	d := &news.Delta
	if d.Version <= a.Map().Version || !a.unfed() {
		return d.Version, nil
	}
	if err := a.admit(news.Binding, d); err != nil {
		return 0, err
	}
	if err := a.mirror.apply(since, d); err != nil {
		return 0, err
	}
	a.newMap.Raise()
	return d.Version, nil
}

// takeRoster adopts later members of a service that the node may follow. The next turn of exchangeMaps links to them.
func (a *Agent) takeRoster(news *feed.News) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.leader == nil && a.binding.Load().Allows(news.Binding) == nil && news.Roster.Supersedes(a.rosters.own) {
		a.rosters.own = news.Roster
	}
}

func (a *Agent) serveNews(w http.ResponseWriter, r *http.Request) {
	var since cluster.MapVersion
	switch m := a.Map(); {
	case m == nil:
		http.Error(w, noMap, http.StatusServiceUnavailable)
	case !transport.SameCluster(w, r, m.Cluster) || !transport.Number(w, r, "since", &since):
	case r.Method == http.MethodGet:
		transport.WriteJSON(w, a.news(since))
	default:
		if _, err := a.takeNews(since, r.Body); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
		}
	}
}
