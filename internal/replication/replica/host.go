package replica

import (
	"context"
	"fmt"
	"io"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/transport"
	"example.com/catena/internal/replication/chain"
	"example.com/catena/internal/storage/store"
)

// host carries out the chain's effects on the real log, store and network.
type host struct{ *replica }

func (h host) Send(to cluster.Peer, m *chain.Message) {
	out := h.loan.out
	if m.Unhurried {
		out = transport.Later
	}
	h.set.Send(out, to, h.shard, m.Append)
}

func (h host) Report(report cluster.Report) {
	if report.Alarm != "" {
		h.logger.Error("replica stays out", "alarm", report.Alarm)
	}
	h.set.Report(report)
}

func (h host) Append(e cluster.Entry) chain.Ticket {
	h.set.Space.Logged(len(e.Payload))
	return h.issued(h.log.Append(e))
}

func (h host) SaveHistory(history cluster.History) chain.Ticket {
	return h.issued(h.log.SaveHistory(history))
}

func (h host) issued(t chain.Ticket) chain.Ticket {
	h.lastTicket.Store(max(h.lastTicket.Load(), uint64(t)))
	return t
}

func (h host) Apply(e cluster.Entry) bool {
	if h.store == nil {
		h.wantStore()
		return false
	}
	if !h.loan.afford(len(e.Payload)) {
		return false
	}
	if !h.chain.Serving() && !h.mayCatchUp(len(e.Payload)) || !h.store.Apply(e) {
		return false
	}
	h.committed(e.Position)
	return true
}

func (h host) Erase() { h.erase = true }

// finish runs event on the replica's goroutine, unless the copy that asked for
// the work has been erased by then: its successor counts its jobs afresh.
func (h host) finish(asker *chain.Replica, event func()) {
	h.withChain(func(c *chain.Replica) {
		if c == asker {
			event()
		}
	})
}

func (h host) Fetch(job chain.JobID, source cluster.Peer, span cluster.Span) {
	asker, remote := h.chain, source != h.set.Self
	onCredit := remote && h.catchUp.fetchCredit > 0
	go func() {
		if remote && !onCredit {
			defer h.set.fetchTurns.take()()
		}
		end := func() {}
		if remote {
			end = h.set.fetchRoom.take()
		}
		entries, err := h.fetchEntries(source, span)
		h.finish(asker, func() {
			for i := 0; onCredit && i < len(entries); i++ {
				h.catchUp.fetchCredit -= len(entries[i].Payload)
			}
			if asker.Fetched(job, entries, err); remote {
				go func() {
					h.set.Log.Await(chain.Ticket(h.lastTicket.Load()))
					end()
				}()
			}
		})
	}()
}

// snapshotCopy is a snapshot that is on its way, or staged.
type snapshotCopy struct {
	cancel context.CancelFunc
	staged *store.Snapshot
}

func (s *snapshotCopy) discard() {
	if s.cancel != nil {
		s.cancel()
	}
	s.cancel, s.staged = nil, nil
}

func (h host) FetchSnapshot(job chain.JobID, source cluster.Peer) {
	h.snapshot.discard()
	// Only the replica ends this, also when the node stops: the end deletes the
	// staged files, which must not happen while it installs them.
	ctx, cancel := context.WithCancel(context.Background())
	asker, made := h.chain, h.wantStore()
	h.snapshot = snapshotCopy{cancel: cancel}
	h.logger.Info("copying a snapshot", "source", source)
	h.copies.Go(func() {
		// Making the database clears the folder.
		<-made
		staged, err := h.receiveSnapshot(ctx, source)
		h.finish(asker, func() {
			switch {
			case ctx.Err() != nil:
			case err != nil:
				h.logger.Warn("snapshot copy failed", "source", source, "error", err)
				asker.SnapshotFetched(job, cluster.Position{}, err)
			default:
				h.snapshot.staged = staged
				asker.SnapshotFetched(job, staged.Position, nil)
			}
		})
		if err == nil {
			<-ctx.Done()
			if err := staged.Discard(); err != nil {
				h.logger.Warn("a staged snapshot stays until the next start", "error", err)
			}
		}
	})
}

func (h host) receiveSnapshot(ctx context.Context, source cluster.Peer) (*store.Snapshot, error) {
	stream, size, err := h.set.Copier.Snapshot(ctx, source, h.shard)
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	patience, cancel := context.WithTimeout(ctx, claimPatience)
	defer cancel()
	claim, err := h.set.Space.Claim(patience, h.shard, size)
	if err != nil {
		return nil, err
	}
	// The replica ends ctx once the snapshot is installed or given up.
	context.AfterFunc(ctx, claim.Release)
	staged, err := h.set.Stores.ReceiveSnapshot(ctx, h.dir, io.TeeReader(h.meter.copying(stream), claim))
	if err != nil {
		claim.Release()
	}
	return staged, err
}

func (h host) InstallSnapshot() {
	asker, staged := h.chain, h.snapshot.staged
	h.finish(asker, func() {
		if !h.awaitStore() {
			return
		}
		if err := h.store.Install(staged); err != nil {
			h.set.Fatal(fmt.Errorf("install a snapshot of shard %d: %w", h.shard, err))
			return
		}
		h.snapshot.discard()
		h.logger.Info("snapshot installed", "position", staged.Position)
		h.damaged = asker.SnapshotInstalled()
	})
}

func (h host) DiscardSnapshot() { h.snapshot.discard() }
