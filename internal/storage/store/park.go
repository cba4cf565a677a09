package store

import (
	"errors"
	"slices"
	"sync"

	"example.com/catena/internal/base/fair"
	"example.com/catena/internal/base/protocol/wire"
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

// parking has the calls that wait for the disk, for memory or for a long call, until Warmed hands them back.
type parking struct {
	shard        *Shard
	calls, bytes int
	// byPartition counts the calls of each partition.
	byPartition map[fair.Key]int
	// batch has the calls of the current batch that wait to be handed to the pool.
	batch []Call
	// warmed is the only part that other goroutines use.
	warmed struct {
		sync.Mutex
		groups [][]Call
	}
}

// Parked returns how many calls wait for the disk, for memory or for a long call, and the bytes
// that they hold outside the ledger. The caller bounds them, by refusing new calls.
func (s *Shard) Parked() (calls, bytes int) { return s.parking.calls, s.parking.bytes }

// ParkedPartitions counts the partitions that have such calls.
func (s *Shard) ParkedPartitions() int { return len(s.parking.byPartition) }

// HasParked reports whether a partition has any.
func (s *Shard) HasParked(partition fair.Key) bool { return s.parking.byPartition[partition] > 0 }

// validFetch returns what was read for a call, unless memory has since let go of changes that the read may lack.
func (q *parking) validFetch(call *Call) *fetch {
	f := call.fetch
	if f == nil || f.db != q.shard.Database() || q.hasLapsed(f) {
		return nil
	}
	if e := f.expiring; e != nil && e.Void.Through(f.partition) != q.shard.applied.VoidIDs().Through(f.partition) {
		return nil
	}
	return f
}

func (q *parking) hasLapsed(f *fetch) bool {
	return f != nil && f.db == q.shard.Database() && f.base < q.shard.released
}

// park lists all that the call may need and memory lacks, so that one trip to
// the disk is enough. What earlier trips read is kept, so each makes progress.
func (q *parking) park(call *Call, r *request, v *view) error {
	if v.fetch != nil && v.fetch.size > maxFetch {
		if err := v.makeRoom(); err != nil {
			return err
		}
	}
	if v.fetch == nil {
		v.fetch = newFetch(q.shard.Database(), q.shard.flushed)
	}
	f := v.fetch
	f.ownsRequest = call.fetch != nil
	// A short call may need several trips for one run. A long one keeps what each has gained.
	f.repeats = q.hasLapsed(call.fetch) || f.repeats && call.long == nil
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

	q.batch = append(q.batch, q.keep(call, r, f))
	return nil
}

// keep counts a call as parked, and returns the copy of it that Warmed is to hand back.
func (q *parking) keep(call *Call, r *request, f *fetch) Call {
	parked := *call
	if parked.fetch = f; call.fetch == nil {
		f.request = append(f.request, call.Request...)
		parked.Request = f.request
	}
	f.trips++
	f.charge, f.key = callOverhead+len(call.Request), fair.KeyOf(r.Partition)
	q.calls++
	q.bytes += f.charge
	q.byPartition[f.key]++
	if f.db != nil {
		q.shard.pins[f.base]++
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
	if space == record.SpaceNamed && (r.Kind != wire.KindAdoptID || r.Verdict.Deadline != 0) {
		for _, name := range v.remnantNames(r) {
			v.want(space, name, true)
		}
		if call := r.asCall(); call.ReliesOnGuests() {
			v.want(space, record.HomeTraceName(r.Partition, r.Name), true)
		}
	}
	v.wantMarker(r)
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

// dispatch hands the batch's parked calls to the pool.
func (q *parking) dispatch() {
	if len(q.batch) == 0 {
		return
	}
	d := q.shard.Database()
	size := min(max(len(q.batch)/groupsInBatch, leastGroup), largestGroup)
	for group := range slices.Chunk(slices.Clone(q.batch), size) {
		if !d.Enter() {
			q.handBack(group, false)
			continue
		}
		d.Start(engine.Fetches, func() {
			defer d.Leave()
			err := fetchAll(d, group)
			if err != nil {
				d.Fail(err)
			}
			q.handBack(group, err == nil)
		})
	}
	clear(q.batch)
	if q.batch = q.batch[:0]; cap(q.batch) > keptParking {
		q.batch = nil
	}
}

// handBack makes calls ready for Warmed, from any goroutine.
func (q *parking) handBack(calls []Call, fetched bool) {
	for i := range calls {
		calls[i].fetch.failed = !fetched || calls[i].lacksMemory()
	}
	q.warmed.Lock()
	first := len(q.warmed.groups) == 0
	q.warmed.groups = append(q.warmed.groups, calls)
	q.warmed.Unlock()
	if first {
		q.shard.Wake()
	}
}

// Warmed returns the parked calls that are ready to be passed to Execute or
// Read again, once, or to Forget. After the next Poll they may have to be parked anew.
func (s *Shard) Warmed() []Call {
	s.parking.warmed.Lock()
	calls := slices.Concat(s.parking.warmed.groups...)
	clear(s.parking.warmed.groups)
	s.parking.warmed.groups = s.parking.warmed.groups[:0]
	s.parking.warmed.Unlock()
	for i := range calls {
		f := calls[i].fetch
		s.parking.calls--
		s.parking.bytes -= f.charge
		if s.parking.byPartition[f.key]--; s.parking.byPartition[f.key] == 0 {
			delete(s.parking.byPartition, f.key)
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
			s.parking.cache(f)
		}
	}
	if len(calls) > 0 && s.usable() {
		if s.keepToBudget(); s.releasable() {
			s.Wake()
		}
	}
	return s.takeErrands(s.expiries.takeSweeps(calls))
}

// cache keeps what a fetch read, for later calls.
func (q *parking) cache(f *fetch) {
	for i := range f.rows {
		row := &f.rows[i]
		// An unseen ID is about to be recorded, and a huge value would push out too much.
		unseen := row.key.Space == record.SpaceNamed && row.value.Kind == wire.Missing
		if !row.partial && !unseen && int64(len(row.value.Bytes)) < q.shard.env.Memory.Limit/16 {
			q.shard.rows.Fill(&row.key, &row.value, q.shard.env.Memory.Short())
		}
	}
	if e := f.expiring; e != nil {
		q.shard.ids.Learn(e.EmptyFrom, e.EmptyUntil, q.shard.clock)
	}
}
