// Package players runs clients whose every call is recorded for package history.
//
// Players sit at tables. Those at one table work on one partition at the same
// time, and move on to a fresh one, on the next shard, before its history gets
// too long to check. They also go back to old partitions and old IDs. A player
// follows each write up until it knows the outcome. Deadlines are random, and
// often short, so that calls are cut off at every stage.
package players

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/catena"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/check/torture/history"
)

const (
	tables            = 8
	seats             = 4
	callsPerPartition = 400
	longestPause      = 40 * time.Millisecond
	// With a shorter window, an expiring ID might be forgotten before it is settled.
	leastIDWindow = 5 * time.Minute
)

// Options describe the cluster.
type Options struct {
	Network *transport.Network
	// Addresses lists the storage nodes.
	Addresses []string
	Shards    int
	Seed      uint64
	IDWindow  time.Duration
}

// Crowd is all the players.
type Crowd struct {
	options Options
	start   time.Time
	// The two Go clients have maps and connections of their own.
	tail, spread *goCaller
	http         *httpCaller

	stop, abandon context.CancelFunc
	playing       sync.WaitGroup

	mu         sync.Mutex
	partitions []*partition
	tables     [tables]*partition
	wrong      []error // answers that are wrong on their face
}

// partition is guarded by the crowd's mutex, as are the attempts of its requests.
type partition struct {
	history.Partition
	calls   int
	settled []*request
}

type request struct {
	history.Request
	id catena.ID
	// until ends the time in which the cluster is sure to remember the ID.
	until time.Duration
}

// Start sets the players going.
func Start(ctx context.Context, o Options) (*Crowd, error) {
	c := &Crowd{options: o, start: time.Now(), http: newHTTPCaller(o.Network, o.Addresses)}
	tail, err := catena.NewClient(strings.Join(o.Addresses, ","), &catena.Options{Network: o.Network})
	if err != nil {
		return nil, err
	}
	spread, err := catena.NewClient(strings.Join(o.Addresses, ","), &catena.Options{Network: o.Network, SpreadReads: true})
	if err != nil {
		tail.Close()
		return nil, err
	}
	c.tail, c.spread = &goCaller{tail, "go"}, &goCaller{spread, "go, spread reads"}
	var playing context.Context
	ctx, c.abandon = context.WithCancel(ctx)
	playing, c.stop = context.WithCancel(ctx)
	for seat := range tables * seats {
		p := &player{crowd: c, ctx: ctx, seat: seat, random: rand.New(rand.NewPCG(o.Seed, uint64(seat)))}
		c.playing.Go(func() {
			for playing.Err() == nil {
				p.play()
			}
		})
	}
	return c, nil
}

// Finish lets the players settle their IDs, reads every partition a last time,
// and returns the histories. The cluster must be able to serve.
func (c *Crowd) Finish(ctx context.Context) ([]*history.Partition, error) {
	c.stop()
	defer context.AfterFunc(ctx, c.abandon)()
	c.playing.Wait()
	var reads errgroup.Group
	reads.SetLimit(64)
	histories := make([]*history.Partition, len(c.partitions))
	for i, p := range c.partitions {
		histories[i] = &p.Partition
		reads.Go(func() (err error) {
			if p.Last, err = c.read(ctx, c.tail, p, query{prefixes: []string{""}}); err != nil {
				return fmt.Errorf("the last read of %s: %w", p.Name, err)
			}
			return nil
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, errors.Join(append(c.wrong, err)...)
	}
	return histories, errors.Join(c.wrong...)
}

// Close ends the players at once.
func (c *Crowd) Close() {
	c.abandon()
	c.playing.Wait()
	c.tail.Close()
	c.spread.Close()
	c.http.client.CloseIdleConnections()
}

func (c *Crowd) now() time.Duration { return time.Since(c.start) }

func (c *Crowd) locked(f func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	f()
}

// partitionAt returns the partition for a table's next call.
func (c *Crowd) partitionAt(table int) *partition {
	c.mu.Lock()
	defer c.mu.Unlock()
	if p := c.tables[table]; p == nil || p.calls == callsPerPartition {
		p = new(partition)
		shards, serial := c.options.Shards, len(c.partitions)
		for n := 0; p.Name == "" || int(cluster.ShardOf(p.Name, shards)) != serial%shards; n++ {
			p.Name = fmt.Sprintf("table-%d-shard-%d-%d", serial, serial%shards, n)
		}
		c.tables[table], c.partitions = p, append(c.partitions, p)
	}
	c.tables[table].calls++
	return c.tables[table]
}

// errMalformed marks an answer that no failure of the cluster can excuse.
var errMalformed = errors.New("malformed answer")

func (c *Crowd) noteMalformed(err error) {
	const enough = 10
	if errors.Is(err, errMalformed) {
		c.locked(func() { c.wrong = append(c.wrong[:min(len(c.wrong), enough)], err) })
	}
}

func (c *Crowd) read(ctx context.Context, via reader, p *partition, q query) (history.Read, error) {
	call := history.Call{Start: c.now(), Via: via.name()}
	snapshot, err := via.read(ctx, p.Name, q)
	call.End = c.now()
	read := history.Read{}
	if err == nil {
		read, err = q.interpret(call, snapshot)
	}
	c.noteMalformed(err)
	return read, err
}
