package sim

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store"
	"example.com/catena/internal/storage/store/record"
	"example.com/catena/internal/storage/txn"
)

func (w *world) trueTime() wire.Deadline { return wire.Deadline(origin.Add(w.now).UnixMilli()) }

// drawLifetimes returns changes of letters, which other transactions put, delete and guard too.
func (app *application) drawLifetimes() (b body) {
	r := app.random
	for range pick(r, 1, 1, 3) {
		letter, other := numbered("mail/", r.IntN(letters)), numbered("mail/", r.IntN(letters))
		ttl := 1 + app.upTo(pick(r, tick, 4*tick, 40*tick)).Milliseconds()
		put := wire.Op{Code: wire.OpPutFor, Key: letter, Value: app.drawValue(), N: ttl}
		b.ops = append(b.ops, pick(r, put, put, put, put, add(letter, 1), wire.Op{Code: wire.OpAbsent, Key: letter},
			wire.Op{Code: wire.OpRenew, Key: letter, N: ttl}, wire.Op{Code: wire.OpMove, Key: letter, Value: other},
			wire.Op{Code: wire.OpExpireAt, Key: letter, N: pick(r, 0, int64(app.trueTime())+ttl, int64(app.trueTime())-100*ttl)}))
	}
	return b
}

// hearMembers tells a head how its clock differs from the members'. In runs without expiry, they are all wrong together.
func (d *database) hearMembers(now *store.Now) {
	if wrong := d.node.clockError(d.now); d.expiring {
		now.Doubt, now.Lag, now.Lead = max(wrong, 0), max(-wrong, 0), max(wrong, 0)
	}
}

// followExpiry holds an expiry to the true time, whatever the head's clock says.
func (d *database) followExpiry(x *execution, now *store.Now, e *record.Expiry, version wire.Version) {
	if x.after.frozen || x.after.isClosed(e.Partition) || now.Shortage.State >= cluster.DiskOverfull {
		d.failf("%v expires keys of shard %d, which takes no deletes", d.peer, d.shard.id)
	}
	p := maps.Clone(x.after.partitions[string(e.Partition)])
	for _, key := range e.Keys {
		if deadline := p[string(key)].Deadline; !deadline.Before(d.trueTime()) {
			d.failf("%v expires %s of shard %d at %d, and its deadline is %d", d.peer, key, d.shard.id, d.trueTime(), deadline)
		}
		delete(p, string(key))
	}
	x.after.setPartition(e.Partition, p)
	x.after.version, x.after.issuer = max(version, x.after.version+1), now.Issuer
	x.writes = append(x.writes, &write{version: x.after.version, issuer: now.Issuer})
	x.steps = append(x.steps, step{request: requestFor(deletesOf(e)), version: x.after.version})
	d.counts[ExpiredKeys] += uint64(len(e.Keys))
}

// hasDueKeyFor reports whether a member may send a read on to the head, to have a key expired.
func (s *modelState) hasDueKeyFor(read *wire.Request, now wire.Deadline) bool {
	ops, _, _ := read.Parse(nil)
	for key, value := range s.partitions[string(read.Partition)] {
		reads := func(op wire.Op) bool {
			return key == string(op.Key) || op.Code.HasRange() && key > string(op.Key) && wire.Before([]byte(key), op.Value)
		}
		if value.Deadline.Before(now) && slices.ContainsFunc(ops, reads) {
			return true
		}
	}
	return false
}

func deletesOf(e *record.Expiry) *record.Effects {
	effects := &record.Effects{Partition: bytes.Clone(e.Partition)}
	for _, key := range e.Keys {
		effects.Writes = append(effects.Writes, txn.Write{Key: key})
	}
	return effects
}

// checkExpired follows the recovery from all faults. Each key that is due must go within a second.
func (au *auditor) checkExpired() {
	if !au.expiring || au.unsettled() != nil {
		return
	}
	for slices.ContainsFunc(au.nodes, func(n *node) bool { return n.clockError(au.now) != 0 || n.shortage.covers(au.now) }) {
		au.runFor(tick)
	}
	due := au.trueTime()
	au.runFor(time.Second)
	for _, s := range au.shards {
		for _, name := range au.ownedIn(s, s.newest()) {
			p := s.newest().partitions[string(name)]
			for _, key := range slices.Sorted(maps.Keys(p)) {
				if p[key].Deadline.Before(due) {
					au.failf("%s of shard %d is still there %d ms after its deadline", key, s.id, au.trueTime()-p[key].Deadline)
				}
			}
		}
	}
}
