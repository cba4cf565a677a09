package membership

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// The kernel may have dropped what it could not sync, so a second sync would succeed without it.
func TestASyncThatFindsNoSpaceStopsTheMember(t *testing.T) {
	m := newMember(t, "m")
	m.Peers = []string{m.Listen}
	check(t, m.complete())
	var syncs atomic.Int64
	disk := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSync && strings.Contains(op.Path, "raft.log") && syncs.Add(1) == 1 {
			return syscall.ENOSPC
		}
		return nil
	}))
	g := must(openGroup(t.Context(), &m.Options, disk, nil, m.Logger))(t)
	defer g.Close()
	ended := make(chan error, 1)
	go func() { ended <- g.Run(t.Context()) }()
	select {
	case <-g.Updates():
		t.Fatal("the member went on")
	case err := <-ended:
		if !errors.Is(err, syscall.ENOSPC) || syncs.Load() != 1 {
			t.Fatalf("the member ended with %v after %d syncs", err, syncs.Load())
		}
	}
}
