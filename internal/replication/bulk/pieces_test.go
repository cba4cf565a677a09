package bulk

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"
)

// copyOver sends size bytes at the source's rate over a link, which is asked how long each packet takes.
func copyOver(t *testing.T, source *rate.Limiter, size int, g *gauge, link func(sent int) time.Duration) error {
	const packet = 1000
	from, to := io.Pipe()
	var sender sync.WaitGroup
	defer sender.Wait()
	defer from.Close()
	sender.Go(func() {
		sent := 0
		_, err := throttled{t.Context(), inPieces(writerFunc(func(p []byte) (int, error) {
			for part := range slices.Chunk(p, packet) {
				time.Sleep(link(sent) * time.Duration(len(part)) / packet)
				if _, err := to.Write(part); err != nil {
					return 0, err
				}
				sent += len(part)
			}
			return len(p), nil
		})), source, queueOf(0)}.Write(make([]byte, size))
		to.CloseWithError(err)
	})
	n, err := io.Copy(io.Discard, &pieceReader{ReadCloser: from, gauge: g})
	if err == nil && n != int64(size) {
		t.Errorf("%d of %d bytes have come", n, size)
	}
	return err
}

func limitedTo(bytesPerSecond int64) *rate.Limiter {
	return NewServer(nil, nil, nil, nil, bytesPerSecond).limiter
}

func queueOf(delay time.Duration) func(context.Context) time.Duration {
	return func(context.Context) time.Duration { return delay }
}

func TestACopyYieldsToAQueueButKeepsAMegabyteASecond(t *testing.T) {
	const size = 2_000_000 // which the limiter lets through at once
	for _, c := range []struct {
		rate  int64
		write int
	}{{320 << 20, size}, {320 << 20, 1000}, {1 << 20, size}} {
		synctest.Test(t, func(t *testing.T) {
			behind := func(queue time.Duration) time.Duration {
				began, out := time.Now(), throttled{t.Context(), io.Discard, limitedTo(c.rate), queueOf(queue)}
				for part := range slices.Chunk(make([]byte, size), c.write) {
					if _, err := out.Write(part); err != nil {
						t.Fatal(err)
					}
				}
				return time.Since(began)
			}
			short, long, endless := behind(mostQueueing), behind(2*mostQueueing), behind(time.Hour)
			if short != 0 || long == 0 || endless <= long || endless > 2*time.Second {
				t.Errorf("%+v: 2 MB took %v behind a short queue, %v behind a long one and %v behind an endless one", c, short, long, endless)
			}
		})
	}
}

func TestASourceThatServesManyCopiesIsNotTakenForATrickle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := limitedTo(1 << 20)
		var copies sync.WaitGroup
		for range 100 {
			copies.Go(func() {
				if err := copyOver(t, source, 256<<10, newGauge(entriesPatience, 1), func(int) time.Duration { return 0 }); err != nil {
					t.Error(err)
				}
			})
		}
		copies.Wait()
	})
}

func TestACopyIsGivenUpOnlyIfItsLinkStaysSlow(t *testing.T) {
	const size, quick, trickle = 8 << 20, 100 * time.Microsecond, 50 * time.Millisecond
	// between makes the link take so long for each packet of a part of the copy.
	between := func(from, to int, takes time.Duration) func(int) time.Duration {
		return func(sent int) time.Duration {
			if from <= sent && sent < to {
				return takes
			}
			return quick
		}
	}
	for name, c := range map[string]struct {
		source int64
		link   func(int) time.Duration
		want   error
	}{
		"from the start":                     {1 << 30, between(0, size, trickle), errTrickles},
		"from the middle":                    {1 << 30, between(size/2, size, trickle), errTrickles},
		"for 5 s":                            {1 << 30, between(size/2, size/2+100_000, trickle), nil},
		"for one long stall":                 {1 << 30, between(100_000, 101_000, 40*time.Second), nil},
		"for less than a new copy will take": {100_000, between(size/2, size/2+400_000, trickle), nil},
		"by a little":                        {1 << 30, between(0, size, 1500*time.Microsecond), nil},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				if err := copyOver(t, limitedTo(c.source), size, newGauge(snapshotPatience, 1), c.link); !errors.Is(err, c.want) {
					t.Errorf("got %v", err)
				}
			})
		})
	}
}

func TestACopyEndsAlthoughEveryLinkTrickles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var w waits
		for range 6 {
			had := w.lenience(origin{})
			err := copyOver(t, limitedTo(1<<30), 1<<20, newGauge(entriesPatience, had), func(int) time.Duration { return 200 * time.Millisecond })
			if w.note(origin{}, had, err); err == nil {
				return
			}
		}
		t.Error("no attempt has ended")
	})
}
