package replica

import (
	"testing"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/storage/store/record"
)

func TestAPauseIsNotReportedWhileAWriteHasYetToCommit(t *testing.T) {
	r := newRig(t)
	a, b := r.start("a"), r.start("b")
	r.open(1, a.as(cluster.Full), b.as(cluster.Full))
	r.until("the head leads", func() bool { return a.CheckHead(0) == nil })
	uncommitted := func() (entries int) {
		a.inside(func(head *replica) { entries, _ = head.chain.Uncommitted() })
		return entries
	}
	r.cut.Store(true)
	a.connect().call(increment("waits"))
	r.until("the write is logged", func() bool { return uncommitted() > 0 })

	paused := make(chan error, 1)
	go func() {
		_, err := a.Pause(0, MaxPause)
		paused <- err
	}()
	r.until("the pause has begun", func() bool { return len(paused) > 0 || uncommitted() > 1 })
	if a.stop(); <-paused == nil {
		t.Error("the cut may go on, and would have a write that no read has seen")
	}
}

func TestOnlyAnEntryWithContentSpoilsACut(t *testing.T) {
	r := newRig(t)
	a := r.start("a")
	r.open(1, a.as(cluster.Full))
	r.write(a, "first")
	for _, rec := range []record.Record{nil, &record.Switch{Kind: record.Freeze}} {
		pause, err := a.Pause(0, MaxPause)
		r.must(err)
		_, err = a.Commit(t.Context(), 0, rec)
		r.must(err)
		if err := pause.end(nil, func(Store) {}); (err == nil) != (rec == nil) {
			t.Errorf("after the record %v, the cut gave %v", rec, err)
		}
	}
}
