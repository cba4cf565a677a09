package torture

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/catena"
	"example.com/catena/internal/admin"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/text/bytesize"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/check/torture/timeline"
	"example.com/catena/internal/cli/bench"
)

// shortRate is the load of a short run, which does not measure the peak.
const shortRate = 1000

// load is the reference trade or Kestrel's traffic, through a client with default settings.
type load struct {
	*bench.Bench
	senders []*catena.Client
	// peak is zero unless it was measured.
	peak float64
	// hit marks the realms whose chains the current fault touches.
	hit []atomic.Bool
	// failures is kept only in an upgrade, where there must be none.
	failures failures
	// stop ends the load, and waits for the trades under way.
	stop func()
}

// startLoad loads the players, and offers trades in an open loop.
func (r *rig) startLoad(client *catena.Client) {
	l := &load{hit: make([]atomic.Bool, r.realms)}
	workload := bench.Reference()
	if r.kestrel {
		workload = bench.DefaultKestrel()
	}
	workload.Realms, workload.Players = r.realms, r.players
	var err error
	// Each entry gets a goroutine. A single one falls behind on cores that it shares with the nodes.
	l.senders = slices.Repeat([]*catena.Client{client}, 4)
	l.Bench, err = bench.New(bench.Config{Workload: workload, Clients: l.senders, Observe: func(c bench.Call) {
		line := r.line
		if !c.Trade {
			line = r.otherCalls
		}
		class := timeline.Spared
		if c.Outcome != catena.Applied && c.Outcome != catena.Refused {
			if class = timeline.Failed; r.older {
				l.failures.note(c.Err)
			}
		} else if l.hit[c.Realm].Load() {
			class = timeline.Hit
		}
		line.Add(class, c.Intended, c.Wait)
	}})
	r.must(err)
	r.must(l.Load(r.ctx))
	rate := cmp.Or(r.options.Rate, r.rate, sized(r.options, 0.0, shortRate))
	if rate == 0 || r.oneCore {
		phase := sized(r.options, bench.Phase{WarmUp: 3 * time.Second, Duration: 5 * time.Second}, bench.Phase{Duration: time.Second})
		l.peak = l.Run(r.ctx, phase).Summary().AppliedPerS
		r.say("peak: %.0f trades/s", l.peak)
		r.awaitWhole()
		r.rest()
	}
	rate = cmp.Or(rate, max(1, l.peak*cmp.Or(r.ofPeak, 0.5)))
	r.say("offering %.0f trades/s to %d realms of %d players", rate, r.realms, r.players)
	ctx, cancel := context.WithCancel(r.ctx)
	done := make(chan struct{})
	go func() {
		defer close(done)
		l.Run(ctx, bench.Phase{Rate: rate})
	}()
	l.stop = func() {
		cancel()
		<-done
	}
	r.load, r.rate = l, rate
}

// singleOut counts the trades on p's chains as hit from now on, and returns the number of those chains.
func (l *load) singleOut(s *admin.Status, p *process) (chains int) {
	owners := s.Owners()
	for realm := range l.hit {
		l.hit[realm].Store(inChain(s.Shards[owners.Locate(cluster.HashOf(l.Partition(realm)))], p))
	}
	for _, shard := range s.Shards {
		if inChain(shard, p) {
			chains++
		}
	}
	return chains
}

// ballast stores bytes that do not compress, spread over many partitions.
func (r *rig) ballast(size bytesize.Size) {
	const value, valuesPerPartition = 64 * bytesize.KiB, 64
	r.during("ballast", func() {
		writes, ctx := errgroup.WithContext(r.ctx)
		writes.SetLimit(8)
		for n := 0; bytesize.Size(n)*value*valuesPerPartition < size && ctx.Err() == nil; n++ {
			writes.Go(func() error {
				random, bytes := rand.NewChaCha8([32]byte{byte(n), byte(n >> 8), byte(n >> 16)}), make([]byte, value)
				for key := range valuesPerPartition {
					_, _ = random.Read(bytes)
					name := strconv.Itoa(1000 + key)
					txn := catena.NewTxn("ballast-"+strconv.Itoa(n)).WithID(catena.NamedID(name)).Put(name, bytes)
					if _, err := r.client.Commit(ctx, txn); err != nil {
						return err
					}
				}
				return nil
			})
		}
		r.must(writes.Wait())
	})
}

// saveGames overwrites one value in every shard, all at once, and waits until all are applied.
func (r *rig) saveGames(size bytesize.Size) {
	value := savedGame(size)
	writes, ctx := errgroup.WithContext(r.ctx)
	for _, partition := range testcluster.PartitionsByShard("saves-", r.Shards) {
		writes.Go(func() error {
			_, err := r.client.Commit(ctx, catena.NewTxn(partition).Put("game", value))
			return err
		})
	}
	r.must(writes.Wait())
}

func savedGame(size bytesize.Size) []byte {
	value := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	return value
}
