package disk

import (
	"context"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/catena/internal/storage/background"
)

// Pebble would leave the failed merge's tables alone for 30 s, and then wait for a flush that waits for it.
func TestAMergeThatFoundNoSpaceIsTriedAgainWithNoFurtherWrite(t *testing.T) {
	var full atomic.Bool
	var failures atomic.Int64
	d := openTestDB(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWriteAt && HoldsData(op.Path) && full.Load() {
			failures.Add(1)
			return syscall.ENOSPC
		}
		return nil
	})), Create, 1<<20)
	// The first layer goes to the last level, so each merge has a table from there.
	addLayer := func() { must(t, d.Write(func(b *Batch) error { return fill(b, 0) })) }
	full.Store(true)
	for range stallAt + 1 {
		addLayer()
	}
	for failures.Load() == 0 {
		time.Sleep(time.Millisecond)
	}
	full.Store(false)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	must(t, d.WaitForRoom(ctx, func() {}))
}

func TestSurveysTakeTurnsAsBackgroundWork(t *testing.T) {
	d := openWithoutSurveys(t, vfs.NewMem())
	writeEach(t, d, fill)
	const surveys = 3 * surveySlots
	var begun atomic.Int64
	proceed, ended := make(chan struct{}), make(chan struct{})
	d.shared.surveys = background.NewScheduler().NewClass(func() background.Need {
		begun.Add(1)
		<-proceed
		return background.Need{PerSecond: 1 << 40}
	})
	for range surveys {
		go func() {
			(&reclaimer{DB: d, full: true}).survey(t.Context())
			ended <- struct{}{}
		}()
	}
	for d.shared.slots.dueSurveys.Load() < surveys || begun.Load() < surveySlots {
		select {
		case <-ended:
			t.Fatal("a survey has run past the scheduler")
		case <-time.After(time.Millisecond):
		}
	}
	if n := begun.Load(); n > surveySlots {
		t.Errorf("%d surveys run at once", n)
	}
	close(proceed)
	for range surveys {
		<-ended
	}
}
