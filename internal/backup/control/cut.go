package control

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/zeebo/xxh3"

	"example.com/catena/internal/backup/format"
	"example.com/catena/internal/backup/protocol"
	"example.com/catena/internal/backup/retry"
	"example.com/catena/internal/base/parallel"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/sleep"
	"example.com/catena/internal/replication/replica"
	"example.com/catena/internal/storage/store/engine"
	"example.com/catena/internal/storage/store/record"
)

const (
	// firstPause is how long a head waits for the others in the first attempt at
	// a cut. It doubles after each attempt that got as far as a pause.
	firstPause = 50 * time.Millisecond
	// scanTimeout is how long a head may send nothing. It may first have to finish a flush.
	scanTimeout = time.Minute
)

// Cut is some shards' state at one instant, which their heads keep until Close.
type Cut struct {
	Parts []*Part
	// Pause is the longest that a shard held its writes back. A failed attempt counts with its limit.
	Pause time.Duration

	// keep is the name under which all replicas keep the cut instead, if it is set. Such a cut cannot be scanned.
	keep string
}

// Part is one shard of a cut.
type Part struct {
	protocol.PartInfo
	pending []byte

	Conn *protocol.Conn
	// left reports whether the node that keeps the part is no longer in the shard's chain.
	left func(context.Context) bool
	cut  *Cut
	turn turn
}

// LostError says that no node can hand a part over. Only a new cut can make up for that.
type LostError struct{ error }

// Lost returns a LostError with that cause.
func Lost(cause error) error { return LostError{cause} }

// Cut takes a cut of the shards, whatever they own.
func (c *Cluster) Cut(ctx context.Context, shards []cluster.ShardID) (*Cut, error) {
	return c.cut(ctx, shards, "")
}

func (c *Cluster) cut(ctx context.Context, shards []cluster.ShardID, keep string) (cut *Cut, _ error) {
	limit, pause := firstPause, time.Duration(0)
	err := c.Persist(ctx, func() error {
		cut = &Cut{Parts: make([]*Part, len(shards)), keep: keep}
		err := c.dial(ctx, cut, shards, limit)
		if err == nil {
			if err = cut.take(ctx); err != nil {
				limit, pause = min(2*limit, replica.MaxPause), limit
			}
		}
		if err != nil {
			cut.Close()
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("no cut could be taken: %w", err)
	}
	for _, p := range cut.Parts {
		pause = max(pause, p.Pause)
		p.keepWanted()
	}
	cut.Pause = pause
	return cut, nil
}

func (c *Cluster) dial(ctx context.Context, cut *Cut, shards []cluster.ShardID, limit time.Duration) error {
	return parallel.Do(ctx, len(shards), retry.ShardsAtOnce, func(ctx context.Context, i int) error {
		address, err := c.Head(shards[i])
		if err != nil {
			return fmt.Errorf("shard %d: %w", shards[i], err)
		}
		ctx, cancel := c.whileHead(ctx, shards[i], address)
		defer cancel()
		conn, err := c.Network.Dial(ctx, address, fmt.Sprintf("%s?shard=%d&hold_ms=%d&keep=%s", protocol.CutPath, shards[i], limit.Milliseconds(), cut.keep), protocol.HeaderFor(c.ID))
		if err != nil {
			return fmt.Errorf("shard %d: %w", shards[i], err)
		}
		cut.Parts[i] = &Part{PartInfo: protocol.PartInfo{Shard: shards[i]}, cut: cut, Conn: protocol.NewConn(conn, shards[i]), left: func(ctx context.Context) bool {
			return c.hasLeft(ctx, shards[i], address)
		}}
		return nil
	})
}

// take must hear every answer to KindPause before it sends the first KindCut: the cut's instant lies between them.
func (c *Cut) take(ctx context.Context) error {
	defer context.AfterFunc(ctx, c.Close)()
	if err := c.askAll(ctx, protocol.KindPause, nil, 2*replica.MaxPause, func(*Part, []byte) error { return nil }); err != nil {
		return err
	}
	request, _ := json.Marshal(protocol.Speaks{Format: format.BlockFormat}) // it holds only a number
	return c.askAll(ctx, protocol.KindCut, request, retry.CallTimeout, (*Part).receiveOutline)
}

func (p *Part) receiveOutline(answer []byte) error {
	if err := json.Unmarshal(answer, p); err != nil {
		return err
	}
	for len(p.pending) < p.PendingSize {
		block, err := p.Conn.Expect(protocol.KindBlock)
		if err != nil {
			return err
		}
		p.pending = append(p.pending, block...)
	}
	return nil
}

// Settle returns what each part has yet to apply of the cut's commits over several partitions. See record.Settle.
func (c *Cut) Settle(partition string) ([]*record.Settlement, error) {
	pending := make([][]byte, len(c.Parts))
	for i, p := range c.Parts {
		pending[i] = p.pending
	}
	return record.Settle(pending, []byte(partition))
}

func (c *Cut) askAll(ctx context.Context, k protocol.Kind, request []byte, patience time.Duration, take func(*Part, []byte) error) error {
	return parallel.Do(ctx, len(c.Parts), len(c.Parts), func(_ context.Context, i int) error {
		p := c.Parts[i]
		answer, err := p.Conn.Ask(k, request, patience)
		if err == nil {
			err = take(p, answer)
		}
		if err != nil {
			return fmt.Errorf("shard %d: %w", p.Shard, err)
		}
		return nil
	})
}

// CheckWhole returns an error if the cut has only part of what a restore is loading.
func (c *Cut) CheckWhole() error {
	for _, p := range c.Parts {
		if err := p.CheckWhole(); err != nil {
			return err
		}
	}
	return nil
}

// Announce tells people of a backup's cut, and begins its manifest.
func (c *Cut) Announce(id cluster.ID, notes io.Writer) *format.Manifest {
	m := &format.Manifest{Cluster: id, Taken: time.Now().UTC(), Shards: make([]format.ShardFile, len(c.Parts))}
	for i, part := range c.Parts {
		m.Format, m.Shards[i].Summary = max(m.Format, part.Newest()), part.Summary
		if part.Expiry.Before > m.Expiry.Before {
			m.Expiry = part.Expiry
		}
	}
	fmt.Fprintf(notes, "cut %d shards; writes were paused for at most %v\n", len(c.Parts), c.Pause.Round(100*time.Microsecond))
	if frozen := c.frozen(); frozen == len(c.Parts) {
		fmt.Fprintln(notes, "the cluster is frozen, so this backup has all its writes")
	} else if frozen > 0 {
		fmt.Fprintf(notes, "only %d of %d shards are frozen, so the others may take writes that this backup lacks\n", frozen, len(c.Parts))
	}
	return m
}

// frozen counts the parts that were frozen at the cut.
func (c *Cut) frozen() (parts int) {
	for _, p := range c.Parts {
		if p.Access.IsFrozen() {
			parts++
		}
	}
	return parts
}

// Close lets the heads delete what they kept.
func (c *Cut) Close() {
	for _, p := range c.Parts {
		if p != nil {
			_ = p.Conn.Close()
		}
	}
}

// Scan hands the wanted records to take, in encoded blocks that it may keep. A part can be scanned once.
func (p *Part) Scan(ctx context.Context, wanted engine.Selection, take func(block []byte) error) error {
	st := p.Conn
	defer st.Close()
	defer context.AfterFunc(ctx, func() { _ = st.Close() })()
	p.turn.begin()
	lost := func(err error) error {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		return Lost(fmt.Errorf("the copy of shard %d from %v failed: %w", p.Shard, st.RemoteAddr(), err))
	}
	request, _ := json.Marshal(protocol.ScanRequest{Selection: wanted, Speaks: protocol.Speaks{Format: format.BlockFormat}}) // it holds only a flag, bytes and a number
	if err := errors.Join(st.SetDeadline(time.Now().Add(scanTimeout)), st.Send(protocol.KindScan, request)); err != nil {
		return lost(err)
	}
	for hash := xxh3.New(); ; {
		if err := st.SetDeadline(time.Now().Add(scanTimeout)); err != nil {
			return lost(err)
		}
		switch k, body, err := p.receive(ctx); {
		case err != nil:
			return lost(err)
		case k == protocol.KindWait:
		case k == protocol.KindBlock:
			_, _ = hash.Write(body)
			// By then this part's head has given up, and the others would keep their files for nothing.
			unread := time.AfterFunc(protocol.UnreadTimeout, p.cut.Close)
			err := take(body)
			if unread.Stop(); err != nil {
				return err
			}
			// If the node has gone, the next read says why.
			_ = errors.Join(st.SetDeadline(time.Now().Add(scanTimeout)), st.Send(protocol.KindBlock, nil))
		case k == protocol.KindScan && bytes.Equal(body, hash.Sum(nil)):
			return nil
		default:
			return lost(errors.New("it was damaged on the way"))
		}
	}
}

// receive gives up on a node that is silent and has left the chain, since a hung machine closes no connection.
// One that has left and still sends can finish its part.
func (p *Part) receive(ctx context.Context) (protocol.Kind, []byte, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		for pause := protocol.WaitNotice + lookAgain; sleep.For(ctx, pause); pause = lookAgain {
			if p.left(ctx) && ctx.Err() == nil {
				cancel(errors.New("the node is silent, and has left the chain"))
				_ = p.Conn.SetReadDeadline(time.Now())
			}
		}
	}()
	k, body, err := p.Conn.Receive()
	if err != nil {
		err = cmp.Or(context.Cause(ctx), err)
	}
	return k, body, err
}
