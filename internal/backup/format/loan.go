package format

import (
	"context"
	"crypto/rand"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"sync"
	"time"

	"example.com/catena/internal/backup/retry"
	"example.com/catena/internal/base/sleep"
)

// A reader of an archive leaves an empty file there, whose name says which backup it needs and until when.
// Pruning spares that backup and all after it.

const (
	// loanLife is how long an interrupted restore can wait to be run again.
	loanLife   = 24 * time.Hour
	renewEvery = time.Hour
)

// loanFile has the backup's number, the end in Unix seconds, and the reader.
var loanFile = regexp.MustCompile(`^reader-(\d{1,18})-(\d{1,18})-([^./]+)$`)

// loan is kept up by a running command.
type loan struct {
	*Archive
	reader   string
	cancel   context.CancelFunc
	renewing sync.WaitGroup
}

// Borrow is for a reader that cannot carry on after its command has ended.
func (a *Archive) Borrow(ctx context.Context, base uint64) *loan {
	return a.BorrowFor(ctx, rand.Text(), base)
}

// BorrowFor only warns if it fails, since a restore must work with keys that cannot write.
func (a *Archive) BorrowFor(ctx context.Context, reader string, base uint64) *loan {
	ctx, cancel := context.WithCancel(ctx)
	l := &loan{Archive: a, reader: reader, cancel: cancel}
	renew := func() {
		name := fmt.Sprintf("reader-%d-%d-%s", base, time.Now().Add(loanLife).Unix(), reader)
		if err := retry.Do(ctx, a.Patience, func() error { return a.Target.Put(ctx, name, nil) }); err != nil && ctx.Err() == nil {
			fmt.Fprintf(a.Progress, "cannot mark the full backup as in use, so the archive's --keep may delete it meanwhile: %v\n", err)
		}
	}
	renew()
	l.renewing.Go(func() {
		for sleep.For(ctx, renewEvery) {
			renew()
		}
	})
	return l
}

// Leave lets the loan run out by itself.
func (l *loan) Leave() {
	l.cancel()
	l.renewing.Wait()
}

// End also ends those of the reader's earlier commands.
func (l *loan) End(ctx context.Context) {
	l.Leave()
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), retry.RoundPatience)
	defer cancel()
	_, _ = l.SweepLoans(ctx, l.reader) // or it runs out
}

// SweepLoans deletes those that have run out, and a reader's. It returns the oldest backup that any other needs.
func (a *Archive) SweepLoans(ctx context.Context, reader string) (oldest uint64, _ error) {
	names, err := a.List(ctx)
	oldest = math.MaxUint64
	for name := range names {
		parts := loanFile.FindStringSubmatch(name)
		if parts == nil {
			continue
		}
		// The pattern lets only numbers through that fit.
		base, _ := strconv.ParseUint(parts[1], 10, 64)
		until, _ := strconv.ParseInt(parts[2], 10, 64)
		if parts[3] != reader && time.Now().Unix() < until {
			oldest = min(oldest, base)
		} else if err := a.Delete(ctx, name); err != nil {
			return 0, err
		}
	}
	return oldest, err
}
