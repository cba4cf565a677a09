package group

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"time"

	"go.etcd.io/raft/v3"

	"example.com/catena/internal/base/fault"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
)

const (
	// wireFormat versions answers and batches of messages.
	wireFormat = 1

	askPath      = "/internal/raft/ask"
	freshPath    = "/internal/raft/fresh"
	excusePath   = "/internal/raft/excuse"
	messagesPath = "/internal/raft/messages"

	askTimeout    = 2 * time.Second
	surveyTimeout = 400 * time.Millisecond
	maxAnswer     = 64 << 10
)

// Answer is what a member says about itself. It answers from the moment that
// it listens, also while it is still waiting for the others.
type Answer struct {
	Format  int    `json:"format"`
	Name    string `json:"name"`
	Address string `json:"address"`
	PID     int    `json:"pid"`
	Dir     string `json:"dir"`
	Release string `json:"release"`
	// Knows is the highest level that its program knows.
	Knows release.Level `json:"knows,omitzero"`
	// Run tells this start from any other, also on a copy of the machine.
	Run uint64 `json:"run,omitzero"`
	// Peers and Settings repeat its flags.
	Peers    []string         `json:"peers"`
	Settings cluster.Settings `json:"settings"`
	standing
	Leading bool `json:"leading"`
	// Settled says that it has had a leader since its start.
	Settled bool `json:"settled,omitempty"`
	// Waiting, if not empty, says what it needs before it can take part: answers, or its disk.
	Waiting string `json:"waiting,omitempty"`
	// Hears, Heard and Misses are its Hearing.
	Misses []string           `json:"misses,omitempty"`
	Hears  int                `json:"hears,omitempty"`
	Heard  []cluster.NodeName `json:"heard,omitempty"`
	// Clock is its time, in Unix microseconds. It was read between AskedAt and AnsweredAt on the caller's.
	Clock               int64     `json:"clock,omitzero"`
	AskedAt, AnsweredAt time.Time `json:"-"`
	// Fresh says that an entry proposed after the question arrived is committed.
	Fresh bool `json:"fresh,omitempty"`
}

// Hearing says which storage nodes reach a member, and which members it does not reach.
type Hearing struct {
	// Hears counts them all, and Heard names those that the question was about.
	Hears int
	Heard []cluster.NodeName
	// Misses has their addresses.
	Misses []string
}

// Routes serves the calls that members make to each other.
func (g *Group) Routes(mux *http.ServeMux) {
	mux.HandleFunc("POST "+messagesPath, g.serveMessages)
	mux.HandleFunc("POST "+echoPath, g.serveEcho)
	mux.HandleFunc("POST "+askPath, func(w http.ResponseWriter, r *http.Request) {
		var asked []cluster.NodeName
		for _, name := range r.URL.Query()["node"] {
			asked = append(asked, cluster.NodeName(name))
		}
		transport.WriteJSON(w, g.answer(asked...))
	})
	mux.HandleFunc("POST "+freshPath, func(w http.ResponseWriter, r *http.Request) {
		if err := g.commitFreshEntry(r.Context()); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		a := g.answer()
		a.Fresh = true
		transport.WriteJSON(w, a)
	})
	mux.HandleFunc("POST "+excusePath, func(w http.ResponseWriter, r *http.Request) {
		g.noteExcuses(r.URL.Query()["address"])
		transport.WriteJSON(w, g.answer())
	})
}

func (g *Group) answer(asked ...cluster.NodeName) *Answer {
	o := &g.options
	a := &Answer{
		Format: wireFormat, Name: o.Name, Address: o.Address, PID: os.Getpid(), Dir: o.Dir, Release: release.Name(),
		Knows: release.Highest, Run: g.run, Peers: o.Peers, Settings: o.Settings,
	}
	if o.Hears != nil {
		h := o.Hears(asked)
		a.Hears, a.Heard, a.Misses = h.Hears, h.Heard, h.Misses
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	a.standing = g.disk.standing()
	a.Waiting, a.Leading = cmp.Or(g.heldUpLocked(), g.waitingFor), g.leadsLocked()
	if g.sparesLeaderLocked() {
		a.Waiting = cmp.Or(a.Waiting, sparing)
	}
	a.Clock = fault.Wall(time.Now()).UnixMicro()
	a.Settled = g.gaps.term != 0
	return a
}

// heldUpLocked says why Raft stands still, if it does.
func (g *Group) heldUpLocked() string {
	switch {
	case g.options.OutOfSpace != nil && g.options.OutOfSpace() && g.disk.writes.Load() > 0:
		return "its disk is full; free some space on it"
	case g.standsStillLocked():
		return "its disk does not answer"
	}
	return ""
}

// standsStillLocked reports whether Raft has had no tick for so long that it would have stepped down, or been replaced.
func (g *Group) standsStillLocked() bool {
	return g.node != nil && time.Since(g.tickedAt) > electionTicks*slowestTick
}

func (g *Group) leadsLocked() bool {
	return g.node != nil && g.node.BasicStatus().RaftState == raft.StateLeader && !g.standsStillLocked()
}

// Leads reports whether this member leads, and has lately had a quorum.
func (g *Group) Leads() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.leadsLocked()
}

func (g *Group) ask(ctx context.Context, address, path string, timeout time.Duration) (*Answer, error) {
	asked := time.Now()
	body, err := g.post(ctx, address, path, nil, timeout)
	g.noteProtocol(address, err)
	if err != nil {
		return nil, err
	}
	a, err := decodeAnswer(body)
	if err == nil && a.Address != address {
		err = fmt.Errorf("the member reached at %s advertises %s", address, a.Address)
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if err != nil {
		if g.lastComplaint != err.Error() {
			g.lastComplaint = err.Error()
			g.options.Logger.Error("cannot use a member's answer", "member", address, "error", err)
		}
		return nil, err
	}
	a.AskedAt, a.AnsweredAt = asked, time.Now()
	g.lastHeard[address] = a
	return a, nil
}

// noteProtocol remembers whether a member refused the latest question for its protocol.
func (g *Group) noteProtocol(address string, err error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if !errors.Is(err, transport.ErrOtherProtocol) {
		delete(g.incompatible, address)
	} else if g.incompatible[address] != err.Error() {
		g.incompatible[address] = err.Error()
		g.options.Logger.Error("a member runs another release", "address", address, "reason", err)
	}
}

func decodeAnswer(body []byte) (*Answer, error) {
	a := new(Answer)
	if err := json.Unmarshal(body, a); err != nil {
		return nil, err
	}
	return a, checkFormat(a.Format)
}

func checkFormat(format int) error {
	if format != wireFormat {
		return fmt.Errorf("the membership wire format %d is unknown; this program speaks %d", format, wireFormat)
	}
	return nil
}

// askAll returns an element for each address, which is nil for a member that did not answer within patience.
// A question gets at least the time of Raft's messages, so that a far member's connection is made for the next one.
func (g *Group) askAll(ctx context.Context, addresses []string, patience time.Duration, about ...cluster.NodeName) map[string]*Answer {
	query := url.Values{}
	for _, name := range about {
		query.Add("node", string(name))
	}
	question := url.URL{Path: askPath, RawQuery: query.Encode()}
	type reply struct {
		address string
		answer  *Answer
	}
	replies, answers := make(chan reply, len(addresses)), map[string]*Answer{}
	for _, address := range addresses {
		answers[address] = nil
		go func() {
			answer, _ := g.ask(ctx, address, question.String(), max(patience, sendTimeout))
			replies <- reply{address, answer}
		}()
	}
	late := time.After(patience)
	for range addresses {
		select {
		case r := <-replies:
			answers[r.address] = r.answer
		case <-late:
			return answers
		}
	}
	return answers
}

// Sighting is one member as a survey finds it.
type Sighting struct {
	// Answer is the last that the member gave. It has only the address if there was none.
	Answer
	Reached bool
	// Incompatible, if not empty, says that it speaks another protocol, and names both releases.
	Incompatible string
}

// Survey asks every member how it is, and which of these nodes it hears. At most one is shown as leading: the one
// whose term no running member has passed.
func (g *Group) Survey(ctx context.Context, about ...cluster.NodeName) []Sighting {
	self := g.answer()
	addresses := self.Committed.Addresses()
	if self.Charter == nil {
		addresses = self.Peers
	}
	answers := g.askAll(ctx, addresses, surveyTimeout, about...)
	// A member that has been away may not know the present ones, nor that it is no longer one of them.
	if roster, _ := (&inquiry{self: self, answers: answers}).roster(); self.Charter != nil && roster.Version > self.Committed.Version {
		addresses = roster.Addresses()
		answers = g.askAll(ctx, addresses, surveyTimeout, about...)
	}
	sightings := make([]Sighting, len(addresses))
	var term uint64
	g.mu.Lock()
	defer g.mu.Unlock()
	for i, address := range addresses {
		s := &sightings[i]
		s.Address, s.Incompatible = address, g.incompatible[address]
		if a := g.lastHeard[address]; a != nil {
			s.Answer = *a
		}
		stranger := self.Charter != nil && s.Charter != nil && s.Charter.Cluster != self.Charter.Cluster
		if s.Reached = answers[address] != nil && !stranger; s.Reached {
			term = max(term, s.Term)
		}
	}
	for i := range sightings {
		s := &sightings[i]
		s.Leading = s.Leading && s.Reached && s.Term == term
	}
	return sightings
}

func (g *Group) post(ctx context.Context, address, path string, body io.Reader, timeout time.Duration) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, g.options.Network.URL(address, path), body)
	if err != nil {
		return nil, err
	}
	req.Header.Set(transport.ClusterHeader, string(g.Cluster()))
	req.Header.Set(senderHeader, g.options.Address)
	answer, err := transport.Fetch(g.client, req)
	if err != nil {
		return nil, err
	}
	defer answer.Close()
	return io.ReadAll(io.LimitReader(answer, maxAnswer))
}
