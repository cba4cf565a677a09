package store

import (
	"errors"
	"slices"

	"example.com/catena/internal/base/fair"
	"example.com/catena/internal/base/wire"
	"example.com/catena/internal/storage/cross"
	"example.com/catena/internal/storage/store/engine"
	"example.com/catena/internal/storage/store/record"
	"example.com/catena/internal/storage/store/rows"
)

const (
	// Calls share one job and one reader, which opens each layer of the database once.
	// They wait for each other's reads, so a group is large only when the batch is.
	leastGroup, largestGroup, groupsInBatch = 4, 32, 4
	// callOverhead is about what a parked call takes beside its request and its data.
	callOverhead = 1024
	// keptParking is the most calls for which a shard keeps room between two batches.
	keptParking = 128
)

// Parked returns how many calls wait for the disk, for memory or for a long call, and the bytes
// that they hold outside the ledger. The caller bounds them, by refusing new calls.
func (s *Shard) Parked() (calls, bytes int) { return s.parkedCalls, s.parkedBytes }

// ParkedPartitions counts the partitions that have such calls.
func (s *Shard) ParkedPartitions() int { return len(s.parkedBy) }

// HasParked reports whether a partition has any.
func (s *Shard) HasParked(partition fair.Key) bool { return s.parkedBy[partition] > 0 }

// validFetch returns what was read for a call, unless memory has since let go of changes that the read may lack.
func (s *Shard) validFetch(call *Call) *fetch {
	f := call.fetch
	if f == nil || f.db != s.Database() || s.hasLapsed(f) {
		return nil
	}
	if e := f.expiring; e != nil && e.Void.Through(f.partition) != s.applied.VoidIDs().Through(f.partition) {
		return nil
	}
	return f
}

func (s *Shard) hasLapsed(f *fetch) bool {
	return f != nil && f.db == s.Database() && f.base < s.released
}

// park lists all that the call may need and memory lacks, so that one trip to
// the disk is enough. What earlier trips read is kept, so each makes progress.
func (s *Shard) park(call *Call, r *request, v *view) error {
	if v.fetch != nil && v.fetch.size > maxFetch {
		if err := v.makeRoom(); err != nil {
			return err
		}
	}
	if v.fetch == nil {
		v.fetch = newFetch(s.Database(), s.flushed)
	}
	f := v.fetch
	f.ownsRequest = call.fetch != nil
	// A short call may need several trips for one run. A long one keeps what each has gained.
	f.repeats = s.hasLapsed(call.fetch) || f.repeats && call.long == nil
	f.partition, f.replied = f.keep(r.Partition), v.replied
	v.dropDeadPages()
	if v.lackingValue != nil {
		f.readAgain(v.lackingValue)
	}
	if b := call.batch(); r.Kind != wire.KindRead && !call.isInternal() || b != nil && b.ofID {
		v.wantID(r)
	} else if r.Kind != wire.KindRead && call.isErrand() && call.turn.Errand.Verb == cross.Prepare {
		v.wantID(&request{Request: record.TraceOf(r.Partition, call.turn.Errand.Label)})
	}
	v.guesses = f.pagesToGuess()
	for i := range r.ops {
		if op := &r.ops[i]; !v.holdsWhenApplied(op) {
			v.wantOperands(op, v.hasLatch && v.progress.Begun(i))
		}
	}
	if p := v.lacking; p != nil && f.pageFor(p) == nil {
		f.pages = slices.Insert(f.pages, f.pagesRead, p)
	}

	s.parking = append(s.parking, s.keep(call, r, f))
	return nil
}

// keep counts a call as parked, and returns the copy of it that Warmed is to hand back.
func (s *Shard) keep(call *Call, r *request, f *fetch) Call {
	parked := *call
	if parked.fetch = f; call.fetch == nil {
		f.request = append(f.request, call.Request...)
		parked.Request = f.request
	}
	f.trips++
	f.charge, f.key = callOverhead+len(call.Request), fair.KeyOf(r.Partition)
	s.parkedCalls++
	s.parkedBytes += f.charge
	s.parkedBy[f.key]++
	if f.db != nil {
		s.pins[f.base]++
	}
	return parked
}

// readAgain asks for the bytes of a row that was read without them. It must come before any other wish.
func (f *fetch) readAgain(row *fetchedRow) {
	last := &f.rows[f.rowsRead-1]
	*row, *last = *last, *row
	*last = fetchedRow{key: last.key, content: true, needed: true}
	f.rowsRead--
}

func (v *view) wantID(r *request) {
	space, id := r.id()
	if m := &v.shard.overlay.Meta; space == record.SpaceNamed && !r.Kind.EditsID() {
		for _, name := range r.markNames(m) {
			v.want(space, name, true)
		}
		if call := r.asCall(); call.ReliesOnGuests() {
			v.want(space, record.HomeTraceName(r.Partition, r.Name), true)
		}
	}
	v.wantStandIn(r)
	if verdict, err := v.verdict(space, id); !errors.Is(err, errCold) {
		if r.mayBeUndone(&v.shard.overlay.Meta, verdict) {
			v.want(record.SpaceNamed, record.TombstoneName(r.Partition, id), true)
		}
		return
	}
	if space == record.SpaceNamed {
		v.want(space, id, true)
	} else {
		v.fetch.expiring = &engine.ExpiringID{ID: r.Expiring, Void: v.shard.applied.VoidIDs()}
	}
}

func (v *view) wantOperands(op *wire.Op, begun bool) {
	switch op.Code {
	case wire.OpPut, wire.OpPutFor, wire.OpSetCounter, wire.OpDelete, wire.OpDeletePrefix:
	case wire.OpScan, wire.OpScanReverse, wire.OpCount, wire.OpRangeIs:
		if !begun {
			v.wantPage(op)
		}
	case wire.OpMove:
		v.want(rows.Data, op.Key, true)
		v.want(rows.Data, op.Value, false)
	default:
		v.want(rows.Data, op.Key, op.Code == wire.OpGet || op.Code == wire.OpValueIs || op.Code.SetsDeadline())
	}
}

// pagesToGuess returns how many first pages are worth asking for. Wishes that a trip leaves out would be made again before each.
func (f *fetch) pagesToGuess() int {
	switch {
	case f.frugal:
		return 0
	case f.cutShort:
		return leastGuesses
	}
	return wire.MaxOps
}

// wantPage asks for the first page of an operation's range.
func (v *view) wantPage(op *wire.Op) {
	f, reverse := v.fetch, op.Code == wire.OpScanReverse
	start, end, _ := v.outsideGaps(op.Key, op.Value, reverse)
	wanted := page{start: start, end: end, reverse: reverse, content: reverse || op.Code == wire.OpScan, budget: fullPageSize}
	if v.guesses == 0 || !wire.Before(start, end) || f.pageFor(&wanted) != nil {
		return
	}
	v.guesses--
	p := new(wanted)
	if p.start, p.end = f.keep(start), f.keep(end); op.Code.IsScan() {
		p.limit = op.N
	}
	// The page that stopped the call is read first, whatever the others take. If
	// an earlier trip met only dead rows, the limit says nothing about how many to read.
	if l := v.lacking; l == nil || l.reverse != reverse || l.content != p.content || !l.begins(p) || !p.begins(l) {
		f.pages = append(f.pages, p)
	} else if f.trips == 0 {
		v.lacking = p
	}
}

func (v *view) want(space rows.Space, name []byte, content bool) {
	k, f := v.partition.Key(space, name), v.fetch
	var value wire.Value
	if (v.uncommitted && v.shard.overlay.Get(&k) != nil) || v.shard.rows.Get(&k, false, &value) || f.row(&k, content) != nil {
		return
	}
	k.Partition, k.Name = f.partition, f.keep(name)
	f.rows = append(f.rows, fetchedRow{key: k, content: content})
}

// dispatchParked hands the batch's parked calls to the pool.
func (s *Shard) dispatchParked() {
	if len(s.parking) == 0 {
		return
	}
	d := s.Database()
	size := min(max(len(s.parking)/groupsInBatch, leastGroup), largestGroup)
	for group := range slices.Chunk(slices.Clone(s.parking), size) {
		if !d.Enter() {
			s.handBack(group, false)
			continue
		}
		d.Start(engine.Fetches, func() {
			defer d.Leave()
			err := fetchAll(d, group)
			if err != nil {
				d.Fail(err)
			}
			s.handBack(group, err == nil)
		})
	}
	clear(s.parking)
	if s.parking = s.parking[:0]; cap(s.parking) > keptParking {
		s.parking = nil
	}
}

// handBack makes calls ready for Warmed, from any goroutine.
func (s *Shard) handBack(calls []Call, fetched bool) {
	for i := range calls {
		calls[i].fetch.failed = !fetched || calls[i].lacksMemory()
	}
	s.warmed.Lock()
	first := len(s.warmed.groups) == 0
	s.warmed.groups = append(s.warmed.groups, calls)
	s.warmed.Unlock()
	if first {
		s.Wake()
	}
}

// Warmed returns the parked calls that are ready to be passed to Execute or
// Read again, once, or to Forget. After the next Poll they may have to be parked anew.
func (s *Shard) Warmed() []Call {
	s.warmed.Lock()
	calls := slices.Concat(s.warmed.groups...)
	clear(s.warmed.groups)
	s.warmed.groups = s.warmed.groups[:0]
	s.warmed.Unlock()
	for i := range calls {
		f := calls[i].fetch
		s.parkedCalls--
		s.parkedBytes -= f.charge
		if s.parkedBy[f.key]--; s.parkedBy[f.key] == 0 {
			delete(s.parkedBy, f.key)
		}
		if f.db != s.Database() {
			continue
		}
		if s.pins[f.base]--; s.pins[f.base] == 0 {
			delete(s.pins, f.base)
		}
		if f.failed {
			f.db = nil
		} else if s.usable() {
			s.cache(f)
		}
	}
	if len(calls) > 0 && s.usable() {
		if s.keepToBudget(); s.releasable() {
			s.Wake()
		}
	}
	return s.takeErrands(s.takeSweeps(calls))
}

// cache keeps what a fetch read, for later calls.
func (s *Shard) cache(f *fetch) {
	for i := range f.rows {
		row := &f.rows[i]
		// An unseen ID is about to be recorded, and a huge value would push out too much.
		unseen := row.key.Space == record.SpaceNamed && row.value.Kind == wire.Missing
		if !row.partial && !unseen && int64(len(row.value.Bytes)) < s.env.Memory.Limit/16 {
			s.rows.Fill(&row.key, &row.value, s.env.Memory.Short())
		}
	}
	if e := f.expiring; e != nil {
		s.ids.Learn(e.EmptyFrom, e.EmptyUntil, s.clock)
	}
}
