package bulk

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"syscall"
	"time"

	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/sleep"
)

const (
	// A connection that is silent for streamPatience is replaced. A source that then sends nothing
	// for snapshotPatience is given up, as is one whose link falls that far behind.
	streamPatience   = 5 * time.Second
	snapshotPatience = 10 * time.Second
	reconnectPause   = 200 * time.Millisecond
)

// download is a snapshot's stream, over as many connections as it takes.
type download struct {
	client *Client
	ctx    context.Context
	source cluster.Peer
	shard  cluster.ShardID
	least  cluster.Seq
	// lenience is as of the start, and gauge is nil until the source has been ready.
	lenience lenience
	gauge    *gauge

	snapshotHeader
	// body is nil between connections.
	body     io.ReadCloser
	received int64
}

// Snapshot opens a stream of source's database, and says about how many bytes that takes. least is as for store.Shard.Checkpoint.
func (c *Client) Snapshot(ctx context.Context, source cluster.Peer, shard cluster.ShardID, least cluster.Seq) (_ io.ReadCloser, size int64, _ error) {
	d := &download{client: c, ctx: ctx, source: source, shard: shard, least: least}
	d.lenience = c.waits.lenience(d.origin())
	err := d.connect(new(time.Now()))
	if c.waits.note(d.origin(), d.lenience, err); err != nil {
		return nil, 0, err
	}
	return d, d.Size, nil
}

func (d *download) origin() origin { return origin{d.source.Node, d.shard} }

func (d *download) path() string {
	return fmt.Sprintf("%s?shard=%d&to=%s&id=%d&from=%d&least=%d", snapshotPath, d.shard, url.QueryEscape(string(d.client.self)), d.ID, d.received, d.least)
}

// connect waits for a source that says it is getting ready, as long as mostWaits allows. hopeful is when the source last said so.
func (d *download) connect(hopeful *time.Time) error {
	body, err := d.client.Request(d.ctx, http.MethodGet, d.source.Node, d.path(), streamPatience)
	if err != nil {
		return err
	}
	for state, waited := []byte{notReady}, 0; err == nil; waited++ {
		if _, err = io.ReadFull(body, state); err != nil || state[0] != notReady {
			break
		}
		if *hopeful = time.Now(); waited >= d.mostWaits() {
			err = fmt.Errorf("node %q %w after %v", d.source.Node, errNotReady, time.Duration(waited)*notReadyEvery)
		}
	}
	if err == nil {
		err = binary.Read(body, binary.BigEndian, &d.snapshotHeader)
	}
	if err != nil {
		return errors.Join(err, body.Close())
	}
	if d.gauge == nil {
		d.gauge = newGauge(snapshotPatience, d.lenience)
	}
	d.body = &pieceReader{ReadCloser: body, gauge: d.gauge}
	return nil
}

// mostWaits is how often the source may say that it is not ready.
func (d *download) mostWaits() int {
	if !d.sourceIsWanted() {
		return firstWaits
	}
	waits := firstWaits * int(d.lenience)
	if d.gauge != nil {
		// Another source would begin at zero.
		waits = max(waits, int(d.gauge.worth/notReadyEvery))
	}
	return min(waits, longestWaits)
}

func (d *download) sourceIsWanted() bool {
	m := d.client.newest()
	return int(d.shard) < len(m.Shards) && (m.Shards[d.shard].Index(d.source) >= 0 || m.Shards[d.shard].Asks(d.source.Node))
}

func (d *download) Read(p []byte) (n int, err error) {
	for hopeful := (time.Time{}); ; {
		if d.body == nil {
			hopeful = cmp.Or(hopeful, time.Now())
			err = d.connect(&hopeful)
		}
		if d.body != nil {
			n, err = d.body.Read(p)
			if d.received += int64(n); err == nil || err == io.EOF {
				return n, err
			}
			_ = d.body.Close()
			if d.body = nil; n > 0 {
				return n, nil
			}
		}
		slow := d.client.waits.note(d.origin(), d.lenience, err)
		_, refused := errors.AsType[*transport.StatusError](err)
		hopeless := !hopeful.IsZero() && time.Since(hopeful) >= snapshotPatience
		if refused || slow || errors.Is(err, syscall.ECONNREFUSED) || hopeless || !sleep.For(d.ctx, reconnectPause) {
			return 0, err
		}
	}
}

// Close tells the source, which would otherwise keep the snapshot for a while.
func (d *download) Close() (err error) {
	if d.body != nil {
		err = d.body.Close()
	}
	path := d.path()
	go func() {
		if answer, err := d.client.Request(context.WithoutCancel(d.ctx), http.MethodDelete, d.source.Node, path, entriesPatience); err == nil {
			_ = answer.Close()
		}
	}()
	return err
}
