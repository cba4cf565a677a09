package store

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/catena/internal/storage/store/engine"
	"example.com/catena/internal/storage/store/record"
)

func TestACaptureIsNotRemovedWhileItIsMade(t *testing.T) {
	linking, resume := make(chan struct{}), make(chan struct{})
	hold := sync.OnceFunc(func() {
		close(linking)
		<-resume
	})
	var flushed atomic.Bool
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpLink && flushed.Load() {
			hold()
		}
		return nil
	}))
	r := newOwner().open(t, newEnv(t, fs, 8<<20), "shard")
	r.write(put("key", nil))
	r.flush()
	flushed.Store(true)
	capture := r.Capture()
	<-linking
	closed, discarded := make(chan error), make(chan error)
	go func() { closed <- r.Close() }()
	go func() { discarded <- capture.Discard() }()
	time.AfterFunc(200*time.Millisecond, func() { close(resume) })
	check(t, <-discarded)
	check(t, <-closed)
	if capture.Err != nil {
		t.Errorf("the checkpoint failed: %v", capture.Err)
	}
}

// Earlier releases stored any number of IDs in one pair, so a scan that could stop only after a pair would have no bound.
func TestAScanOfACaptureGoesOnAfterAnyRecord(t *testing.T) {
	const writes = 6
	r := openReplica(t, newEnv(t, vfs.NewMem(), 8<<20), "shard")
	for n := range writes {
		// Each three IDs have one time, and so one pair.
		r.outcome(commitAt(r.clock.Wall.Add(time.Duration(n/3)*time.Millisecond), uint64(n), put(fmt.Sprint(n), nil)))
	}
	capture := r.Capture()
	defer func() { check(t, capture.Discard()) }()
	scan := func(from engine.Cursor) (records []string, places []engine.Cursor) {
		note := func(r *record.Row, place engine.Cursor) error {
			records, places = append(records, string(r.Append(nil))), append(places, place.Clone())
			return nil
		}
		check(t, capture.Scan(engine.Selection{}, from, engine.Visitor{Record: note, Interrupt: func() {}}))
		return records, places
	}
	all, places := scan(engine.Cursor{})
	if len(all) != 2*writes || !slices.ContainsFunc(places, func(c engine.Cursor) bool { return c.Records == 3 }) {
		t.Fatalf("the scan has passed %v", places)
	}
	for i, place := range places {
		if rest, _ := scan(place); !slices.Equal(rest, all[i+1:]) {
			t.Errorf("after record %d come %q, not %q", i, rest, all[i+1:])
		}
	}
}
