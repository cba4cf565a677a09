package rounds

import (
	"os"
	"slices"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"example.com/catena/internal/base/cpu/cores"
)

func TestLoopsTakeTheSeatsOnOfferAndLeaveNoThreadPinned(t *testing.T) {
	own := cores.Allowed()
	if len(own) < 2 || !canNap() {
		t.Skip("no loop can have a seat here")
	}
	for _, clocked := range []bool{false, true} {
		p, err := Start(2)
		if err != nil {
			t.Fatal(err)
		}
		if clocked {
			startClock(p)
		}
		// Each try needs a byte to be heard, so no change of seats may leave the sockets unheeded.
		whereRead := readThrough(t, p)
		for range 20 {
			for _, offered := range [][]int{own, append(slices.Clone(own[1:]), own[0])} {
				for p.SetLoad(Load{Cores: offered, Seats: 1}); !slices.Equal(whereRead(), offered[:1]); {
				}
			}
			for p.SetLoad(Load{Cores: own}); !slices.Equal(whereRead(), own); {
			}
		}
		awaitNoPinnedThread(t)
		for p.SetLoad(Load{Cores: own, Seats: 2}); len(whereRead()) > 1; {
		}
		p.Close()
		awaitNoPinnedThread(t)
	}
}

// readThrough returns a function that sends a byte, and says on which cores the task that read it could run.
func readThrough(t *testing.T, p *Pool) func() []int {
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_NONBLOCK, 0)
	if err != nil {
		t.Fatal(err)
	}
	where := make(chan []int, 1)
	read := p.NewTask(func(time.Time) {
		if n, _ := unix.Read(ends[0], make([]byte, 1)); n == 1 {
			where <- cores.Allowed()
		}
	})
	stop, err := p.Watch(ends[0], func(bool, bool) { read.Wake() })
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		stop()
		read.Stop()
		_, _ = unix.Close(ends[0]), unix.Close(ends[1])
	})
	return func() []int {
		if _, err := unix.Write(ends[1], []byte{1}); err != nil {
			t.Fatal(err)
		}
		return <-where
	}
}

func awaitNoPinnedThread(t *testing.T) {
	for pinned := true; pinned; time.Sleep(time.Millisecond) {
		threads, err := os.ReadDir("/proc/self/task")
		if err != nil {
			t.Fatal(err)
		}
		pinned = slices.ContainsFunc(threads, func(thread os.DirEntry) bool {
			var set unix.CPUSet
			id, _ := strconv.Atoi(thread.Name())
			return unix.SchedGetaffinity(id, &set) == nil && set.Count() == 1
		})
	}
}
