package store

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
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
	if capture.err != nil {
		t.Errorf("the checkpoint failed: %v", capture.err)
	}
}
