package store

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/engine"
	"example.com/catena/internal/storage/store/record"
)

// patience is how long a test waits for an event before it calls the store stuck.
const patience = time.Minute

var startClock = Now{Level: release.Highest, Wall: time.UnixMilli(1_800_000_000_000), Window: time.Hour}

// checksumPayload has no time, so replicas with different clocks can each apply it.
var checksumPayload = []byte{record.UntaggedFormat, byte(record.UntaggedChecksum), 0}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// timelyFile is how many IDs get a file of their own in these tests. With a node's number they would take far longer.
const timelyFile = 2000

func newEnv(t testing.TB, fs vfs.FS, memory int64) *Env {
	e := must(NewEnv(engine.Options{FS: fs, Memory: memory, Fatal: func(err error) { t.Errorf("fatal: %v", err) }}))
	e.SetShards(1)
	e.MinTimelyFile = timelyFile
	t.Cleanup(func() {
		if used := e.Pool.Used(); used != 0 && !t.Failed() {
			t.Errorf("%d bytes of table memory leaked", used)
		}
		if reserved := e.Ledger.Reserved(); reserved != 0 && !t.Failed() {
			t.Errorf("%d bytes are still reserved", reserved)
		}
		check(t, e.Close())
	})
	return e
}

// replica is a shard with a test as its owner.
type replica struct {
	*Shard
	t     testing.TB
	env   *Env
	dir   string
	woken chan struct{}
	clock Now
	// log has the entries that commitPayload made, unless the replica is forgetful.
	log       []cluster.Entry
	forgetful bool
	owner     *owner
}

// owner has replicas that share a budget. Each may wait for another's Poll, to get memory or its turn to flush.
type owner struct {
	replicas []*replica
	woken    chan struct{}
}

func newOwner() *owner { return &owner{woken: make(chan struct{}, 1)} }

func (o *owner) open(t testing.TB, e *Env, dir string) *replica {
	r := &replica{t: t, env: e, dir: dir, woken: make(chan struct{}, 1), clock: startClock, owner: o}
	r.open()
	o.replicas = append(o.replicas, r)
	return r
}

func openReplica(t testing.TB, e *Env, dir string) *replica { return openReplicas(t, e, dir)[0] }

func openReplicas(t testing.TB, e *Env, dirs ...string) []*replica {
	o := newOwner()
	for _, dir := range dirs {
		r := o.open(t, e, dir)
		t.Cleanup(func() { check(t, r.Close()) })
	}
	return o.replicas
}

func (r *replica) open() {
	r.t.Helper()
	s, err := r.env.Open(r.dir, 0, func() {
		for _, c := range [...]chan struct{}{r.woken, r.owner.woken} {
			select {
			case c <- struct{}{}:
			default:
			}
		}
	})
	check(r.t, err)
	r.Shard = s
}

func (r *replica) reopen() {
	r.t.Helper()
	check(r.t, r.Close())
	r.open()
}

// until polls after each wake, until done.
func (r *replica) until(done func() bool) {
	for limit := time.After(patience); !done(); {
		select {
		case <-r.owner.woken:
			r.owner.poll()
		case <-limit:
			r.t.Fatal("no wake came, or none brought the wait to an end")
		}
	}
}

func (o *owner) poll() {
	for _, r := range o.replicas {
		if len(r.woken) > 0 {
			<-r.woken
			r.Poll()
		}
	}
}

func (r *replica) apply(e cluster.Entry) {
	r.until(func() bool { return r.Apply(e) || r.Damaged() })
}

// catchUp applies what the replica lacks of a log that starts at 1.
func (r *replica) catchUp(log []cluster.Entry) {
	for _, e := range log[r.Applied().Seq:] {
		r.apply(e)
	}
}

func (r *replica) flush() {
	r.t.Helper()
	r.Flush()
	r.until(func() bool { return r.Durable() == r.Applied() || r.Damaged() })
}

// chill leaves all of the state on disk and none in memory.
func (r *replica) chill() {
	r.flush()
	r.reopen()
}

// now is for the replica's next entry.
func (r *replica) now() Now {
	now := r.clock
	now.At = cluster.Position{Epoch: max(r.Applied().Epoch, 1), Seq: r.Applied().Seq + cluster.Seq(r.overlay.Unapplied()) + 1}
	return now
}

// execute returns a nil payload only if it has made no entry.
func (r *replica) execute(calls []Call, reply func(*Call, []byte)) (payload []byte, used int) {
	entry, used := r.Execute(calls, r.now(), reply)
	if entry.Made() && entry.Payload == nil {
		return []byte{}, used
	}
	return entry.Payload, used
}

// commitRecords gives each an entry.
func (r *replica) commitRecords(records ...record.Record) {
	for _, record := range records {
		r.commitPayload(must(r.ExecuteRecord(record, r.now())).Payload)
	}
}

func (r *replica) commitPayload(payload []byte) {
	e := cluster.Entry{Position: cluster.Position{Epoch: 1, Seq: r.Applied().Seq + 1}, Payload: payload}
	if !r.forgetful {
		r.log = append(r.log, e)
	}
	r.apply(e)
}

func (r *replica) awaitWarmed() (calls []Call) {
	r.until(func() bool { calls = r.Warmed(); return len(calls) > 0 })
	return calls
}

// executeAll runs calls, all reads or all writes, to their ends, and commits each entry at once, unless an earlier one is uncommitted.
func (r *replica) executeAll(calls []Call, reply func(*Call, []byte)) {
	for {
		var used int
		if wire.Kind(calls[0].Request[0]) == wire.KindRead {
			used, _ = r.Read(calls, reply)
		} else {
			var payload []byte
			if payload, used = r.execute(calls, reply); payload != nil && r.overlay.Unapplied() == 1 {
				r.commitPayload(payload)
			}
		}
		if calls = calls[used:]; len(calls) > 0 {
			continue
		}
		if parked, _ := r.Parked(); parked == 0 {
			return
		}
		// The shard's own parked calls may end without being handed back.
		r.until(func() bool {
			calls = r.Warmed()
			parked, _ := r.Parked()
			return len(calls) > 0 || parked == 0
		})
		if len(calls) == 0 {
			return
		}
	}
}

func (r *replica) call(request *wire.Request) (reply []byte) {
	r.executeAll([]Call{{Request: request.Append(nil)}}, func(_ *Call, b []byte) { reply = bytes.Clone(b) })
	return reply
}

func (r *replica) outcome(request *wire.Request) (o wire.Outcome) {
	d := wire.NewDecoder(r.call(request))
	o.Decode(&d)
	check(r.t, d.Err())
	return o
}

// write commits operations under a new expiring ID.
func (r *replica) write(ops ...wire.Op) wire.Outcome {
	return r.outcome(commitAt(r.clock.Wall, uint64(r.Applied().Seq), ops...))
}

func (r *replica) get(key string) (v wire.Value) {
	r.t.Helper()
	var o wire.Outcome
	d := wire.NewDecoder(r.call(readOf(wire.Op{Code: wire.OpGet, Key: []byte(key)})))
	if o.Decode(&d); o.Status != wire.Applied {
		r.t.Fatalf("get %s: %+v", key, o)
	}
	v.Decode(&d)
	return v
}

// checksum applies a checksum entry that is in no log, and returns the digest.
func (r *replica) checksum() (sum [16]byte) {
	r.t.Helper()
	position := r.Applied()
	position.Seq++
	r.apply(cluster.Entry{Position: position, Payload: checksumPayload})
	return r.awaitChecksum(position)
}

func (r *replica) awaitChecksum(position cluster.Position) [16]byte {
	r.t.Helper()
	if r.until(func() bool { return r.Checksum().At == position || r.Damaged() }); r.Damaged() {
		r.t.Fatal("the shard is damaged")
	}
	c := r.Checksum()
	check(r.t, c.Err)
	return c.Sum
}

func (r *replica) snapshot() []byte { return must(r.trySnapshot()) }

func (r *replica) trySnapshot() ([]byte, error) {
	var stream bytes.Buffer
	written := make(chan error)
	go func() { written <- r.WriteSnapshot(context.Background(), &stream) }()
	for {
		select {
		case <-r.owner.woken:
			r.owner.poll()
		case err := <-written:
			r.Wake() // in case a wake for Warmed was used up here
			return stream.Bytes(), err
		}
	}
}

func (r *replica) install(stream io.Reader) {
	r.t.Helper()
	snapshot, err := r.env.ReceiveSnapshot(context.Background(), r.dir, stream)
	check(r.t, err)
	check(r.t, r.Install(snapshot))
	if r.Applied() != snapshot.Position || r.Durable() != snapshot.Position {
		r.t.Fatalf("installed %v, but applied is %v and durable %v", snapshot.Position, r.Applied(), r.Durable())
	}
}

func uuidAt(at time.Time, n uint64) (u wire.UUID) {
	binary.BigEndian.PutUint64(u[:], uint64(at.UnixMilli())<<16|0x7000)
	binary.BigEndian.PutUint64(u[8:], n)
	return u
}

func encodeOps(ops []wire.Op) (b []byte) {
	for i := range ops {
		b = ops[i].Append(b)
	}
	return b
}

func commitAt(at time.Time, n uint64, ops ...wire.Op) *wire.Request {
	return &wire.Request{Kind: wire.KindCommit, Deliberate: true, Partition: []byte("p"), Expiring: uuidAt(at, n), Ops: encodeOps(ops)}
}

func readOf(ops ...wire.Op) *wire.Request {
	return &wire.Request{Kind: wire.KindRead, Partition: []byte("p"), Ops: encodeOps(ops)}
}

func put(key string, value []byte) wire.Op {
	return wire.Op{Code: wire.OpPut, Key: []byte(key), Value: value}
}

func add(key string, n int64) wire.Op {
	return wire.Op{Code: wire.OpAdd, Key: []byte(key), N: n, Max: wire.NoCeiling}
}
