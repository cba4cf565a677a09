package disk

import (
	"errors"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestAFolderThatCannotBeSyncedIsFatalAndNoPanic(t *testing.T) {
	for failing := 1; ; failing++ {
		syncs, ended := 0, make(chan error, 1)
		fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind != errorfs.OpFileSync || op.Path != "copy" {
				return nil
			}
			if syncs++; syncs == failing {
				return syscall.EIO
			}
			return nil
		}))
		s := newTestShared(fs, Sizes{Blocks: 1 << 20, Lookups: 1 << 20}, func(err error) { ended <- err })
		d, err := s.Open("db", Create, func(err error) { t.Error(err) })
		must(t, err)
		// After a fatal error the call does not return, so the database cannot be closed.
		go func() { ended <- d.Checkpoint("copy") }()
		err = <-ended
		if syncs < failing && failing > 1 {
			must(t, errors.Join(err, d.Close()))
			s.Close()
			return
		}
		if !errors.Is(err, syscall.EIO) || IsCorrupt(err) {
			t.Fatalf("sync %d failed, and the checkpoint ended with %v", failing, err)
		}
	}
}
