package dispatch

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"hash/maphash"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
)

// poller fetches the map. Each poll runs on its own and asks a node that has
// no poll outstanding, so a silent node delays nothing.
type poller struct {
	owner     *Dispatcher
	seeds     []string
	http      *http.Client
	lastError atomic.Pointer[error]
	// informants maps addresses to *informant.
	informants sync.Map

	// decoding lets one answer be decoded at a time, and guards learned. That is the last one, if it was short.
	decoding sync.Mutex
	learned  []byte

	mu sync.Mutex
	search
	// taste ranks the nodes for this client.
	taste  maphash.Seed
	asking map[string]bool
	// open has the polls in progress, the oldest first.
	open []openPoll
	// polledAt is the start of the last poll, and fetchedAt of the last one by HTTP. answeredAt is the start of the latest that has succeeded.
	polledAt, fetchedAt, answeredAt instant
	polls                           int
	// took is of the polls that succeeded, and fetchTook of those by HTTP and of the surveys.
	took, fetchTook lastTwo
}

type openPoll struct {
	address string
	since   instant
	cancel  context.CancelFunc
}

// lastTwo has how long two requests took.
type lastTwo [2]time.Duration

func (l *lastTwo) add(took time.Duration) { *l = lastTwo{l[1], took} }

func (l *lastTwo) quicker() time.Duration { return min(l[0], l[1]) }

// period goes by the quicker, so that one slow node does not delay a failover.
func (l *lastTwo) period(most time.Duration) time.Duration {
	return min(pollsApart*l.quicker(), most)
}

const (
	// Polls are urgentPeriod apart while a failover may be under way, and
	// patientPeriod apart once the trouble is older than urgentFor.
	urgentPeriod  = 20 * time.Millisecond
	urgentFor     = 3 * time.Second
	patientPeriod = 100 * time.Millisecond
	// refreshPeriod applies to a client that is busy and has no trouble.
	refreshPeriod = time.Minute

	// A client polls this many nodes in turn, and others only after trouble has
	// lasted searchAfter. So its connections do not grow with the cluster.
	favourites  = 3
	searchAfter = 250 * time.Millisecond

	// When nodes are slow to give the map, polls are this many times as far apart as one takes, up to
	// slowestPeriod. Otherwise an overload would have every client add polls to it, which cost more than its calls.
	pollsApart    = 8
	slowestPeriod = 500 * time.Millisecond
	// A broken connection or a wrong node shows a failover, which slows polls too. For its first failoverLasts they are only so far apart.
	pollsApartInFailover = 2
	failoverLasts        = 500 * time.Millisecond
	// For a request by HTTP the same goes up to this. In a crowd each takes a handshake, which is what makes them slow.
	slowestFetchPeriod = 8 * time.Second

	maxPolls   = 16
	maxMapSize = 256 << 20
	// mostLearned has room for an answer with no change.
	mostLearned = 2 << 10
)

// worry sums up the lanes that wait too long. The zero value is no trouble.
type worry struct {
	suspects map[string]bool
	urgent   bool
	lasting  bool
	failover bool
	// thrift is the least time between polls by HTTP. It is zero unless all the lanes wait to be let in:
	// in a crowd, each poll would be one more in the line.
	thrift time.Duration
}

func (w *worry) add(to *link, quiet time.Duration) {
	if w.suspects == nil {
		w.suspects, w.thrift = map[string]bool{}, reachTimeout
	}
	if w.thrift = min(w.thrift, max(quiet/2, searchAfter)); to == nil || !to.inLine.Load() {
		w.thrift = 0
	}
	if to != nil {
		w.suspects[to.address] = true
	}
	w.urgent = w.urgent || quiet < urgentFor
	w.lasting = w.lasting || quiet >= searchAfter
}

// consider starts a poll if one is due. Ticks are not punctual, so one that is nearly due counts.
func (p *poller) consider(w *worry, now instant) {
	period := refreshPeriod
	if w.urgent {
		period = urgentPeriod
	} else if w.suspects != nil {
		period = patientPeriod
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	rested := now-p.fetchedAt >= p.fetchTook.quicker()+p.fetchTook.period(slowestFetchPeriod)
	if w.suspects != nil && rested {
		p.searchLocked(now)
	}
	bearable := p.took.period(slowestPeriod)
	if w.failover {
		bearable = min(bearable, pollsApartInFailover*p.took.quicker())
	}
	if p.cluster == "" || p.polls > 0 && now-p.polledAt+tickPeriod/2 < max(period, bearable) || !p.hasRoomLocked() {
		return
	}
	mayFetch := rested && now-p.fetchedAt >= w.thrift
	w.lasting = w.lasting && mayFetch
	address, ok := p.choose(w)
	if ok && (mayFetch || p.informantAt(address) != nil) {
		p.startPollLocked(address, now)
	}
}

// pollAny starts a poll for a client that has a map.
func (p *poller) pollAny(now instant) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if address, ok := p.choose(&worry{lasting: true}); ok && p.hasRoomLocked() {
		p.startPollLocked(address, now)
	}
}

// hasRoomLocked also makes room, by ending a poll that a much later one has overtaken. Otherwise
// those to a frozen rack would take all places, for as long as a crowded node gets to greet.
func (p *poller) hasRoomLocked() bool {
	if len(p.open) < maxPolls {
		return true
	}
	if oldest := p.open[0]; p.answeredAt-oldest.since >= searchAfter {
		oldest.cancel()
	}
	return false
}

// startPollLocked returns a channel that is closed when the poll has ended, or nil if the node has one already.
func (p *poller) startPollLocked(address string, now instant) <-chan struct{} {
	if p.asking[address] {
		return nil
	}
	ended := make(chan struct{})
	p.asking[address], p.polledAt, p.unansweredSince = true, now, cmp.Or(p.unansweredSince, now)
	p.polls++
	// The first poll has the connection of the survey, and so no handshake. If it is quick, that says nothing of a crowd.
	id, informant, first := p.cluster, p.informantAt(address), p.polls == 1
	if informant == nil {
		p.fetchedAt = now
	}
	ctx, cancel := p.limit(first)
	p.open = append(p.open, openPoll{address, now, cancel})
	p.owner.running.Go(func() {
		defer close(ended)
		defer cancel()
		helped, err := p.poll(ctx, address, id, informant)
		p.mu.Lock()
		defer p.mu.Unlock()
		delete(p.asking, address)
		p.open = slices.DeleteFunc(p.open, func(o openPoll) bool { return o.address == address })
		took := p.owner.now() - now
		if first && err == nil {
			both := p.fetchTook.quicker() + took
			p.fetchTook = lastTwo{both, both}
		} else if informant == nil && (err == nil || took < p.fetchTook.quicker()) {
			// A quick failure, as from a seed that is no node, shows that there is no crowd.
			p.fetchTook.add(took)
		}
		if err == nil {
			p.unansweredSince, p.mismatch, p.answeredAt = 0, nil, max(p.answeredAt, now)
			if helped {
				// That was a repair and no overload, and more of it may follow.
				took /= pollsApart
			}
			p.took.add(took)
			return
		}
		err = fmt.Errorf("%s: %w", address, err)
		p.lastError.Store(&err)
	})
	return ended
}

// choose prefers a node that is up and holds up no call, and of those one with an informant. In lasting
// trouble every fourth poll may go anywhere, since the map that says who is up may be long out of date.
func (p *poller) choose(w *worry) (string, bool) {
	type pick struct {
		address   string
		favourite int
	}
	var all []string
	var favourite string
	var best uint64
	if r := p.owner.routes.Load(); r != nil {
		for _, node := range r.chart.Nodes {
			if p.asking[node.Address] || !r.chart.IsHerald(node.Name) {
				continue
			}
			all = append(all, node.Address)
			rank := maphash.Comparable(p.taste, pick{node.Address, p.polls % favourites}) >> 1
			if p.informantAt(node.Address) != nil {
				rank |= 1 << 63
			}
			if node.State == cluster.NodeUp && !w.suspects[node.Address] && rank >= best {
				favourite, best = node.Address, rank
			}
		}
	}
	if favourite != "" && (!w.lasting || p.polls%4 != 0) {
		return favourite, true
	}
	for _, seed := range p.seeds {
		if !p.asking[seed] {
			all = append(all, seed)
		}
	}
	if len(all) == 0 {
		return "", false
	}
	return all[rand.IntN(len(all))], true
}

// fetch asks by HTTP for the changes since the known routes, which may be nil.
func (p *poller) fetch(ctx context.Context, address string, id cluster.ID, known *routes) ([]byte, error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, p.owner.options.Network.URL(address, cluster.MapPath), nil)
	if err != nil {
		return nil, err
	}
	if req.Header.Set(transport.ClusterHeader, string(id)); known != nil {
		req.URL.RawQuery = fmt.Sprint("since=", known.chart.Version)
	}
	resp, err := transport.Fetch(p.http, req)
	if err != nil {
		return nil, err
	}
	defer resp.Close()
	return io.ReadAll(io.LimitReader(resp, maxMapSize))
}

// limit bounds a poll. The first has reached its node already.
func (p *poller) limit(first bool) (context.Context, context.CancelFunc) {
	if first {
		return context.WithTimeout(p.owner.life, scattered(greetTimeout))
	}
	return attempt(p.owner.life, func() {})
}

// poll asks the informant first, if there is one. helped says that calls have found another node by it.
func (p *poller) poll(ctx context.Context, address string, id cluster.ID, informant *informant) (helped bool, err error) {
	var body []byte
	known := p.owner.routes.Load()
	if informant != nil {
		if body, err = informant.ask(ctx, known.chart.Version); err == nil {
			body, err = wire.UnpackMap(body, maxMapSize)
		}
	}
	if err == nil && len(body) == 0 {
		body, err = p.fetch(ctx, address, id, known)
	}
	if err != nil {
		return false, err
	}
	p.decoding.Lock()
	defer p.decoding.Unlock()
	// While calls are merely slow, every poll brings the same.
	if len(body) > 0 && bytes.Equal(body, p.learned) {
		return false, nil
	}
	// After a large failure the polls in progress all bring the same megabytes.
	if now := p.owner.routes.Load(); now != nil && (known == nil || now.chart != known.chart) && cluster.PeekVersion(body) <= now.chart.Version {
		return false, nil
	}
	var delta cluster.Delta
	if err := json.Unmarshal(body, &delta); err != nil {
		return false, fmt.Errorf("the answer is not a Catena map: %w", err)
	}
	redirected := p.owner.redirected.Load()
	if err = p.owner.learn(&delta); err == nil && len(body) <= mostLearned {
		p.learned = body
	}
	return p.owner.redirected.Load() != redirected, err
}
