// Package seeds finds out which cluster a caller's addresses lead to, and keeps
// its requests from reaching any other. An address can pass to a process of
// another cluster, so no single answer is trusted unless the caller knows the ID.
//
// Invariants:
//   - All seeds are asked at once, so their order does not matter. So are all IP addresses of a name.
//   - Without an ID from the caller, two seeds that name different clusters are
//     an error. No majority overrules one.
//   - Without an ID, a cluster counts only if most seeds are known to be its own.
package seeds

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"slices"
	"sync"
	"time"

	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/sleep"
	"example.com/catena/internal/base/wake"
)

const (
	// A silent seed is waited for this long after the first answer, or for
	// majorityPatience once most seeds have named a cluster.
	patience         = time.Second
	majorityPatience = 250 * time.Millisecond
	// askTimeout outlasts a name look-up whose first server is dead.
	askTimeout = 8 * time.Second
	askAgain   = 100 * time.Millisecond
	maxAnswer  = 4 << 10
)

// ErrWrongCluster is matched by every *Mismatch.
var ErrWrongCluster = errors.New("an address belongs to another cluster")

var errBlank = errors.New("this process has not joined a cluster yet")

// Mismatch says that the seeds disagree, or that they name only clusters other than the wanted one.
type Mismatch struct {
	// Want is empty if the caller knew no ID.
	Want cluster.ID
	// Retired says that a seed is a retired server of the wanted cluster, or with no ID, that all which named one are retired.
	Retired bool
	// complete says that every seed has named a cluster.
	complete bool
	answers  string
}

func (m *Mismatch) Error() string {
	if m.Retired {
		return "the cluster is retired for good: " + m.answers + ". Connect to the one that replaces it"
	}
	if m.Want == "" {
		return "the addresses belong to different clusters: " + m.answers + ". Correct them, or give the ID of the cluster that you mean"
	}
	return fmt.Sprintf("no address leads to cluster %q: %s. "+
		"If that cluster has been replaced, as by a restore, connect anew to the one that replaces it", m.Want, m.answers)
}

// Final reports whether waiting for the seeds that gave no answer is of no use.
func (m *Mismatch) Final() bool { return m.Want == "" || m.complete || m.Retired }

// Is matches ErrWrongCluster.
func (*Mismatch) Is(target error) bool { return target == ErrWrongCluster }

// Network is how a survey reaches the seeds.
type Network interface {
	URL(address, path string) string
}

// resolver is a Network that dials by itself. A user's own may leave names to a proxy.
type resolver interface {
	Endpoints(ctx context.Context, address string) ([]transport.Endpoint, error)
}

var _ resolver = (*transport.Network)(nil)

// Survey is one round of questions to the seeds. One goroutine uses it, and then closes it.
type Survey struct {
	client  *http.Client
	network Network
	want    cluster.ID
	life    context.Context
	end     context.CancelFunc
	asking  sync.WaitGroup
	changed wake.Flag
	// stopRetries leaves each question in progress to be the last one to its seed.
	stopRetries context.CancelFunc

	mu      sync.Mutex
	answers []tally // by seed
	// firstAt is when a seed first replied.
	firstAt time.Time
}

// Ask starts a survey with a client of the network. want is the cluster's ID, or empty if the caller does not know it.
func Ask(ctx context.Context, client *http.Client, network Network, addresses []string, want cluster.ID) *Survey {
	s := &Survey{client: client, network: network, want: want, changed: wake.New()}
	s.life, s.end = context.WithCancel(ctx)
	var retrying context.Context
	retrying, s.stopRetries = context.WithCancel(s.life)
	for i, address := range addresses {
		if !slices.Contains(addresses[:i], address) {
			s.answers = append(s.answers, tally{{Endpoint: transport.Endpoint{Address: address}}})
		}
	}
	for seed, t := range slices.Clone(s.answers) {
		s.asking.Go(func() {
			for i, e := range s.expand(retrying, seed, t[0].Endpoint) {
				s.asking.Go(func() { s.question(retrying, seed, i, e) })
			}
		})
	}
	return s
}

// expand gives each endpoint of a seed an answer of its own.
func (s *Survey) expand(retrying context.Context, seed int, whole transport.Endpoint) []transport.Endpoint {
	names, resolves := s.network.(resolver)
	if !resolves {
		return []transport.Endpoint{whole}
	}
	for {
		ctx, cancel := context.WithTimeout(s.life, askTimeout)
		endpoints, err := names.Endpoints(ctx, whole.Address)
		if cancel(); err == nil {
			pending := make(tally, len(endpoints))
			for i, e := range endpoints {
				pending[i].Endpoint = e
			}
			s.mu.Lock()
			s.answers[seed] = pending
			s.mu.Unlock()
			return endpoints
		}
		if s.record(seed, 0, answer{Endpoint: whole, failure: err}); !sleep.For(retrying, askAgain) {
			return nil
		}
	}
}

// question is repeated, so that a seed that is starting need not wait for a silent one to time out.
func (s *Survey) question(retrying context.Context, seed, i int, e transport.Endpoint) {
	for {
		id, err := fetch[identity](s, e, Path, askTimeout, maxAnswer)
		s.record(seed, i, answer{e, err == nil, id.Cluster, err})
		if id.Cluster != "" || !sleep.For(retrying, askAgain) {
			return
		}
	}
}

func fetch[T any](s *Survey, e transport.Endpoint, path string, timeout time.Duration, limit int64) (answer T, _ error) {
	ctx, cancel := context.WithTimeout(e.Only(s.life), timeout)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, s.network.URL(e.Address, path), nil)
	if err != nil {
		return answer, err
	}
	body, err := transport.Fetch(s.client, req)
	if err != nil {
		return answer, err
	}
	defer body.Close()
	if err := json.NewDecoder(io.LimitReader(body, limit)).Decode(&answer); err != nil {
		return answer, fmt.Errorf("the answer is not Catena's: %w", err)
	}
	return answer, nil
}

func (s *Survey) record(seed, i int, a answer) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.answers[seed][i] = a; a.replied && s.firstAt.IsZero() {
		s.firstAt = time.Now()
	}
	s.changed.Raise()
}

func (s *Survey) latest() (tally, time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Concat(s.answers...), s.firstAt
}

// FirstReply returns when a seed first replied, or zero.
func (s *Survey) FirstReply() time.Time {
	_, at := s.latest()
	return at
}

// Close ends the questions that are still open.
func (s *Survey) Close() {
	s.end()
	s.asking.Wait()
}

// Verdict returns the cluster without waiting long for silent seeds. The ID is
// empty, with no error, if none was wanted and the seeds that replied have none yet.
func (s *Survey) Verdict() (cluster.ID, error) {
	defer s.stopRetries()
	id, err := s.decide(func(t tally) time.Duration {
		if s.want == "" && t.mostAre(answer.named) {
			return majorityPatience
		}
		return patience
	})
	if id == "" || s.want != "" || s.confirm(id) == nil {
		return id, err
	}
	if _, err = s.FinalVerdict(); err == nil {
		err = s.confirm(id)
	}
	if err != nil {
		return "", err
	}
	return id, nil
}

// FinalVerdict waits for the slow seeds, which may contradict Verdict or name the wanted cluster.
func (s *Survey) FinalVerdict() (cluster.ID, error) {
	return s.decide(func(tally) time.Duration { return askTimeout })
}

func (s *Survey) decide(patienceFor func(tally) time.Duration) (cluster.ID, error) {
	for {
		t, firstAt := s.latest()
		if s.want != "" && len(t.of(s.want)) > 0 {
			return s.want, nil
		}
		if !slices.ContainsFunc(t, answer.pending) || !s.awaitChange(firstAt, patienceFor(t)) {
			return t.verdict(s.want)
		}
	}
}

// awaitChange reports whether an answer came within some time of the first reply.
// Until there is one, it waits for as long as the questions last.
func (s *Survey) awaitChange(firstAt time.Time, within time.Duration) bool {
	var late <-chan time.Time
	if !firstAt.IsZero() {
		late = time.After(time.Until(firstAt.Add(within)))
	}
	select {
	case <-s.changed:
		return true
	case <-late:
		// An answer that has arrived counts, however late this goroutine runs.
		return len(s.changed) > 0
	}
}

// Addresses yields the seeds that have named a cluster, and those that soon do.
func (s *Survey) Addresses(id cluster.ID) iter.Seq[string] {
	return func(yield func(string) bool) {
		given := map[string]bool{}
		for {
			t, firstAt := s.latest()
			for _, a := range t.of(id) {
				if given[a.Address] {
					continue
				}
				if a.Prefer(); !yield(a.Address) {
					return
				}
				given[a.Address] = true
			}
			if !slices.ContainsFunc(t, answer.pending) || !s.awaitChange(firstAt, patience) {
				return
			}
		}
	}
}
