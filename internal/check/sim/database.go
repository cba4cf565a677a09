package sim

import (
	"bytes"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store"
	"example.com/catena/internal/storage/store/record"
)

// database is a production store on a medium. It checks what the replica asks of the store, and what that answers.
type database struct {
	*store.Shard
	*replica
	medium *medium
	// disowned says that the database belongs to no copy any more.
	disowned bool
	doubt    cluster.Epoch
	// ordered is the last move that it has begun, unless that was cancelled.
	ordered cluster.Ownership
}

// mustBeOwn checks that the replica may use the database now.
func (d *database) mustBeOwn() {
	if d.disowned || d.installing {
		d.failf("%v uses a database of shard %d that is disowned or being replaced", d.peer, d.shard.id)
	}
}

func (d *database) mustSucceed(err error) {
	if err != nil {
		d.failf("the store of shard %d at %v fails: %v", d.shard.id, d.peer, err)
	}
}

func (d *database) Condemn() {
	if d.Shard.Condemn(); !d.shard.damagedAt(d.node) {
		d.failf("%v condemns its sound database of shard %d", d.peer, d.shard.id)
	}
}

func (d *database) Poll() {
	d.mustBeOwn()
	d.Shard.Poll()
	d.checkChecksum()
}

func (d *database) Erase() error {
	disk := &d.node.disk
	if c := disk.copyOf(d.shard); c != nil && c.hasDatabase {
		d.failf("%v deletes the database of shard %d before its log has disowned that", d.peer, d.shard.id)
	}
	d.useFolder()
	disk.leftOver, d.opened, d.disowned = without(disk.leftOver, d.shard), nil, true
	return d.Close()
}

func (d *database) Apply(e cluster.Entry) bool {
	d.mustBeOwn()
	d.observe()
	if d.Damaged() && !d.chain.Progress().Damaged {
		// The replica has yet to hear of it.
		return false
	}
	if d.checkApply(e); d.isFull() {
		return false
	}
	if !d.Shard.Apply(e) {
		d.failf("the store of %v refuses %v of shard %d", d.peer, e.Position, d.shard.id)
	}
	if d.trace != nil {
		d.logf("applies %v", e.Position)
	}
	d.applied = e.Position
	d.Flush()
	return true
}

// isFull reports whether the database must flush before it takes more.
func (r *replica) isFull() bool { return r.applied.Seq >= r.stored.database.Seq+r.room }

// absorb flushes all that is applied, in no time.
func (r *replica) absorb() { r.db.audit(r.db.Capture()) }

func (d *database) Warmed() []store.Call {
	calls := d.Shard.Warmed()
	d.counts[ParkedCalls] += uint64(len(calls))
	return calls
}

// maybeEvict stands for the other shards, which take the cache's memory.
func (d *database) maybeEvict() {
	for more := d.chance(d.cold); more; {
		more = d.Evict() && d.chance(0.9)
	}
}

func (d *database) Read(calls []store.Call, reply func(*store.Call, []byte)) (used, work int) {
	d.mustBeOwn()
	d.observe()
	d.maybeEvict()
	return d.Shard.Read(calls[:pick(d.random, 1, len(calls))], func(call *store.Call, answer []byte) {
		a := d.attemptOf(call)
		if got, in := outcomeOf(answer), d.shard.stateAt(d.applied); !d.Damaged() && (d.turnsAway(in, a.request, &got) || d.isClosedTo(in, a.request, &got)) {
			reply(call, answer)
			return
		}
		if _, reason := wire.Peek(answer); (reason != wire.ReasonWrongNode || !d.Damaged()) && (reason != wire.ReasonHeld || d.spanning == 0) {
			d.checkRead(a, answer)
			d.checkReadSerially(a, answer)
			a.executed, a.reply = true, bytes.Clone(answer)
		}
		reply(call, answer)
	})
}

func (d *database) Execute(calls []store.Call, now store.Now, reply func(*store.Call, []byte)) (store.Proposal, int) {
	x := d.beginEntry(&now)
	d.maybeEvict()
	if now.Shortage.State == cluster.DiskExhausted {
		d.serial.exhaustedRuns++
	}
	var replies []answered
	p, used := d.Shard.Execute(calls[:min(len(calls), d.writesInEntry)], now, func(call *store.Call, answer []byte) {
		replies = append(replies, answered{d.attemptOf(call), bytes.Clone(answer), d.Issued()})
		reply(call, answer)
	})
	d.followEntry(x, replies, &now, p.Payload)
	d.noteLetters(&p)
	d.endEntry(x, &p)
	return p, used
}

func (d *database) ExecuteRecord(rec record.Record, now store.Now) (store.Proposal, error) {
	x := d.beginEntry(&now)
	p, err := d.Shard.ExecuteRecord(rec, now)
	if err == nil {
		d.followRecord(x, rec, &now, p.Payload)
		d.endEntry(x, &p)
	}
	return p, err
}
