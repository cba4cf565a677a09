package front

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"math"
	"slices"
	"testing"
	"time"

	"example.com/catena/internal/base/memory/buffer"
	"example.com/catena/internal/base/memory/ledger"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/base/protocol/wire"
)

func TestACallNeedsItsRoleInEveryPartition(t *testing.T) {
	c := Client{caller: holder(transport.Writer.UnitWithin("p/"), transport.Reader.UnitWithin("q/"))}
	home, k := []byte("p/1"), []byte("k")
	for _, test := range []struct {
		kind      wire.Kind
		guard, op wire.Op
		allowed   bool
	}{
		{wire.KindCommit, wire.Op{Partition: []byte("p/2")}, wire.Op{Code: wire.OpMove, Value: k, ToPartition: []byte("p/3")}, true},
		{wire.KindCommit, wire.Op{}, wire.Op{Code: wire.OpDelete, Partition: []byte("q/1")}, false},
		{wire.KindCommit, wire.Op{}, wire.Op{Code: wire.OpMove, Value: k, ToPartition: []byte("q/1")}, false},
		{wire.KindCommit, wire.Op{Partition: []byte("r")}, wire.Op{Code: wire.OpDelete}, false},
		{wire.KindRead, wire.Op{}, wire.Op{Code: wire.OpGet, Partition: []byte("q/1")}, true},
		{wire.KindRead, wire.Op{}, wire.Op{Code: wire.OpGet, Partition: []byte("r")}, false},
	} {
		test.guard.Code, test.guard.Key, test.op.Key = wire.OpExists, k, k
		request := wire.Request{Kind: test.kind, Spans: true, Partition: home, Name: k, Guards: test.guard.Append(nil), Ops: test.op.Append(nil)}
		if err := c.permit(request.Append(nil)); (err == nil) != test.allowed {
			t.Errorf("%+v got %v", test, err)
		}
	}
}

func TestOnlyAGamesCallsMayComeFromBelowTheClustersLevel(t *testing.T) {
	s, _ := serverOfOneShard(t)
	for _, level := range []release.Level{release.Highest - 1, release.Highest} {
		for _, kind := range []wire.Kind{wire.KindCommit, wire.KindAdoptID, wire.KindForgetID} {
			out := newRecorder()
			c := s.Connect(out, transport.Caller{}, func() { t.Error("the node hangs up") })
			c.levelsBehind, c.maps.Level = 1, func() release.Level { return level }
			request := wire.Request{Kind: kind, Partition: []byte("p"), Name: []byte("id"), Verdict: new(wire.Value)}
			c.Submit(0, wire.AppendCall(nil, 1, time.Hour, request.Append(nil)), nil)
			if refused := len(out.replies) > 0; refused != (level == release.Highest && kind != wire.KindCommit) {
				t.Errorf("at level %d, a call of kind %d is refused: %v", level, kind, refused)
			}
		}
	}
}

func serverOfOneShard(t *testing.T) (*Server, *Queues) {
	queues := &Queues{Reads: new(Queue), Writes: new(Queue), Bulk: new(Queue), Wake: func() {}}
	memory := ledger.New(1 << 20)
	queues.SetAccount(&memory.Calls)
	s := NewServer(t.Context(), Options{
		Ledger: memory, Now: time.Now, Started: time.Now(),
		Queues: func(cluster.ShardID) *Queues { return queues }, Share: memory.Floor,
	})
	return s, queues
}

func holder(units ...string) transport.Caller {
	return transport.HolderOf(&x509.Certificate{Subject: pkix.Name{OrganizationalUnit: units}})
}

func TestADeniedCallIsNotOwed(t *testing.T) {
	s, queues := serverOfOneShard(t)
	out := newRecorder()
	c := s.Connect(out, holder(transport.Writer.UnitWithin("p/")), func() { t.Error("the node hangs up") })
	var tag wire.Tag
	for _, partitions := range [][]string{{"q", "p/1", "q", "p/1", "q"}, slices.Repeat([]string{"q"}, 300)} {
		var body []byte
		for _, partition := range partitions {
			request := wire.Request{Kind: wire.KindCommit, Partition: []byte(partition), Name: []byte("id")}
			tag++
			body = wire.AppendCall(body, tag, time.Hour, request.Append(nil))
		}
		c.Submit(0, body, nil)
	}
	calls, _ := queues.Writes.TakeCalls(nil, new(buffer.Retained), nil, 1, math.MaxInt)
	if owed := c.owed.Load(); len(calls) != 2 || owed != 2 {
		t.Fatalf("%d calls were queued, and %d answers are owed", len(calls), owed)
	}
	var a Answers
	for i := range calls {
		a.Add(&calls[i], Unknown)
	}
	if a.Send(0); c.owed.Load() != 0 || len(out.replies) != int(tag) {
		t.Errorf("%d answers are owed, and %d of %d were sent", c.owed.Load(), len(out.replies), tag)
	}
}
