package sim

import (
	"context"
	"strings"

	"example.com/catena/internal/base/protocol/wire"
	server "example.com/catena/internal/replication/replica"
	"example.com/catena/internal/storage/store"
	"example.com/catena/internal/storage/store/record"
	"example.com/catena/internal/storage/txn"
)

// These are the calls that reach a head from operators and other parts of the server, and not from clients.

// operator gives the commands that a person would.
type operator struct {
	*world
	lockSteps map[*record.LockStep]lockStep
}

// command runs as a job of the node, like a handler of its server.
func (op *operator) command(to *node, run func(p *process)) {
	p := to.latest
	p.after(op.upTo(2*op.hop), func() {
		if p.set != nil {
			scheduler{p}.Go(func() { run(p) })
		}
	})
}

// post sends a shard's head a command that may be lost, or come late or twice, and so be overtaken by later ones.
func (op *operator) post(s *shard, run func(p *process)) {
	for range pick(op.random, 1, 1, 1, 1, 2, pick(op.random, 0, 1, 3)) {
		op.after(op.upTo(pick(op.random, 0, 0, 0, 0, 10*op.hop, pick(op.random, tick, op.faultLength))), func() {
			if op.nemesis.active && len(s.heads) > 0 {
				op.command(op.drawHead(s), run)
			}
		})
	}
}

// drawHead mostly returns the newest.
func (w *world) drawHead(s *shard) *node {
	return s.heads[len(s.heads)-1-pick(w.random, 0, 0, 0, w.random.IntN(len(s.heads)))]
}

// sendRecord has a head commit a record. The sender does not try again.
func (op *operator) sendRecord(s *shard, to *node, rec record.Record) {
	op.command(to, func(p *process) {
		after, err := p.set.Commit(context.Background(), s.id, rec)
		if p.logf("%v commits a %T of shard %d at %v (%v)", p.peer, rec, s.id, after.At, err); err != nil {
			return
		}
		if c := s.everCommitted[after.At]; c == nil || c.after.frozen != after.Origin.Frozen || c.after.ceded != after.Origin.Cessions.Ceded() || c.after.switches != after.Origin.Switches {
			p.failf("%v says that shard %d has committed %+v, which the model has not", p.peer, s.id, after)
		}
	})
}

func (op *operator) sendCommand(s *shard, to *node) {
	switch op.random.IntN(6) {
	case 0:
		op.freeze(s, to)
		op.after(op.upTo(2*tick), func() { op.thaw(s) })
	case 1:
		op.sendRecord(s, to, new(record.ComputeChecksum))
	case 2:
		op.command(to, func(p *process) { p.backUp(s) })
	case 3:
		op.sendRecord(s, to, pick[record.Record](op.random, nil, &record.KeepCut{Name: strings.Repeat("A", 26)}))
	default:
		letter := txn.Write{Key: numbered("mail/", op.random.IntN(letters)), Value: pick(op.random, wire.Value{}, wire.Value{Kind: wire.Bytes, Bytes: op.application.drawValue()})}
		op.sendRecord(s, to, &record.Effects{Partition: op.application.drawPartition(s), Writes: []txn.Write{letter}})
	}
}

func (op *operator) sendSwitch(s *shard, to *node, kind record.SwitchKind) {
	op.sendRecord(s, to, &record.Switch{Kind: kind, After: s.newest().switches})
}

// thaw ends a freeze, if there is one, and reports whether there was.
func (op *operator) thaw(s *shard) bool {
	if s.newest().ceded {
		op.takeBack(s)
	} else if s.newest().frozen {
		op.sendSwitch(s, s.heads[len(s.heads)-1], record.Thaw)
	}
	return s.newest().frozen
}

// backUp takes a shard's part in a cut. That must have all that had committed before it.
func (p *process) backUp(s *shard) {
	pause, err := p.set.Pause(s.id, server.MaxPause)
	if err != nil {
		return
	}
	p.sleep(context.Background(), p.around(2*p.hop))
	r, committed, cutAt := p.placeFor(s.id), s.committed(), s.cutAt
	db := r.db
	capture, err := pause.Cut()
	if err != nil || r.db != db || !r.hasSoundDatabase() {
		return
	}
	if capture.Position.Seq < committed && s.cutAt == cutAt {
		p.failf("%v cuts shard %d at %v, but %d was committed before", p.peer, s.id, capture.Position, committed)
	}
	if p.counts[Cuts]++; db.MoveStatus().Sending != nil || db.MoveStatus().Receiving != nil {
		p.counts[CutsAmidMoves]++
	}
	db.audit(capture)
}

// followRecord does to the model what a record must do. A new kind of record needs a case here.
func (d *database) followRecord(x *execution, rec record.Record, now *store.Now, payload []byte) {
	switch r := rec.(type) {
	case nil, *record.ComputeChecksum, *record.KeepCut, *record.SetSlot:
	case *record.Switch:
		d.followSwitch(x.after, r)
	case *record.SetFeed:
		x.after.feed = r.On()
	case *record.LockStep:
		d.followLockStep(x, r, now, payload)
	case *record.Effects:
		if x.after.isClosed(r.Partition) {
			d.failf("%v writes in %s, which is closed", d.peer, r.Partition)
		}
		entry, err := record.Describe(payload)
		d.mustSucceed(err)
		version := max(entry.Records[len(entry.Records)-1].Version, x.after.version+1)
		x.after.commit(requestFor(r), now.Issuer, version)
		x.writes = append(x.writes, &write{version: version, issuer: now.Issuer})
		x.steps = append(x.steps, step{request: requestFor(r), version: version})
		d.counts[InternalWrites]++
	default:
		if !d.followEnd(x, rec) {
			d.failf("the model does not know a %T", rec)
		}
	}
}

// requestFor returns a commit that does the same. It knows only the writes that sendCommand makes.
func requestFor(e *record.Effects) *wire.Request {
	var b body
	for _, w := range e.Writes {
		op := wire.Op{Code: wire.OpPut, Key: w.Key, Value: w.Value.Bytes}
		if w.Value.Kind == wire.Missing {
			op.Code = wire.OpDelete
		}
		b.ops = append(b.ops, op)
	}
	r := &wire.Request{Kind: wire.KindCommit, Partition: e.Partition, Name: []byte("unrecorded")}
	b.encodeInto(r)
	return r
}
