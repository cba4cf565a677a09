// Package bench loads a game's data into a cluster, offers it work through the
// public client, measures what a player would see, and audits the result.
//
// A Bench owns its partitions, which nothing else writes. Its ledger changes
// only when the cluster has said that a trade was applied, so after every
// unknown outcome is settled the two must agree to the last coin. In an open
// loop a call is timed from when it was due, however late it was sent.
package bench

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"example.com/catena"
	"example.com/catena/api"
	"example.com/catena/internal/base/parallel"
	"example.com/catena/internal/base/sleep"
)

// Config is what a Bench needs.
type Config struct {
	Workload
	// Clients share the load. There is at least one.
	Clients []*catena.Client
	// Servers, if set, are asked what each phase cost them. The ways through gRPC and JSON need them.
	Servers *Servers
	// SkipCost leaves the Servers unasked.
	SkipCost bool
	// SkipStorage leaves out only the samples of their metrics.
	SkipStorage bool
	// Progress, if set, takes lines for people.
	Progress io.Writer
	// Input returns all of standard input. Only Schedule.AskStart needs it.
	Input func(context.Context) ([]byte, error)
	// Observe, if set, is told of each call, from any goroutine. It must not block.
	Observe func(Call)
}

// Call is one request that has ended. One that was shed is Retryable.
type Call struct {
	Realm    int
	Intended time.Time
	Wait     time.Duration
	Outcome  catena.Outcome
	Err      error
	// Trade is false for the other kinds of call.
	Trade bool
}

// Bench is one set of realms. Call Load, then Run any number of times, then Audit.
type Bench struct {
	// writesEnded counts those of the load that have a definite outcome.
	writesEnded atomic.Int64

	config Config
	world  *world
	picker *picker
	ledger *ledger
	doubts doubts
	// gateways has a client for each node, if the trades go through them.
	gateways []api.CatenaClient
	// blob is what the saves of a Mix are cut from.
	blob []byte
	// content and witness are nil unless the players have Kestrel's shape.
	content *content
	witness *witness
	// limit is the p99 that the trades must keep for a rate to hold.
	limit time.Duration

	mutex sync.Mutex
	// flaw is the first wrong answer that a call got.
	flaw error
	// samples are applied trades for the audit to send again.
	samples []appliedTrade
}

// New checks the workload, and chooses the partitions.
func New(c Config) (*Bench, error) {
	if err := c.Check(); err != nil {
		return nil, err
	}
	if c.Progress == nil {
		c.Progress = io.Discard
	}
	if c.HotKey {
		c.Realms = 1
	}
	b := &Bench{config: c, blob: make([]byte, largestSave), limit: usualLimit}
	b.world = newWorld("bench-"+cmp.Or(c.Dataset, strings.ToLower(rand.Text()[:6]))+"-", c.Realms, c.Players, c.Kestrel)
	if c.Kestrel != nil {
		b.content = newContent(b.world.prefix, c.Kestrel)
	}
	b.forgetPlayers()
	b.picker, b.ledger = newPicker(&b.config.Workload), newLedger(c.Realms, c.Players)
	if c.Kestrel != nil && c.Kestrel.ItemKeys {
		b.ledger.itemKeys = newItemKeys(b.world)
	}
	_, _ = rand.Read(b.blob) // it never fails
	if c.Via.usesGateway() {
		return b, b.connectGateways()
	}
	return b, nil
}

// forgetPlayers leaves the Bench with no record of what it has written.
func (b *Bench) forgetPlayers() {
	if b.content != nil {
		b.witness = newWitness(b.world, b.content)
	}
}

// Partition names a realm's partition.
func (b *Bench) Partition(realm int) string { return b.world.partitions[realm] }

// client spreads the work with number n over the clients.
func (b *Bench) client(n int) *catena.Client { return b.config.Clients[n%len(b.config.Clients)] }

func (b *Bench) say(format string, args ...any) { fmt.Fprintf(b.config.Progress, format+"\n", args...) }

// noteFlaw fails the audit.
func (b *Bench) noteFlaw(err error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.flaw == nil {
		b.flaw = err
	}
}

// parallelCalls is how many blocking calls the load and the audit have in progress.
const parallelCalls = 64

// inParallel runs do for 0 to n-1, until one fails. It shows progress under the label, if there is one.
func (b *Bench) inParallel(ctx context.Context, label string, n int, do func(ctx context.Context, i int) error) error {
	show, began := rate.Sometimes{Interval: progressEvery}, time.Now()
	return parallel.Do(ctx, n, parallelCalls, func(ctx context.Context, i int) error {
		if label != "" && time.Since(began) > progressEvery {
			show.Do(func() { b.say("  %s: %d%%", label, 100*i/n) })
		}
		return do(ctx, i)
	})
}

// patience is how long the load and the audit wait for a shard that is unavailable.
const patience = time.Minute

// persist repeats a call until it has a definite outcome.
func persist(ctx context.Context, call func() error) error {
	for began := time.Now(); ; {
		err := call()
		if !isIndefinite(err) || errors.Is(err, catena.ErrClosed) || time.Since(began) > patience || !sleep.For(ctx, 100*time.Millisecond) {
			return err
		}
	}
}

func isIndefinite(err error) bool {
	return errors.Is(err, catena.ErrRetryable) || errors.Is(err, catena.ErrUnknown)
}
