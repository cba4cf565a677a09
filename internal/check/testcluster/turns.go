package testcluster

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"syscall"
	"testing"
	"time"

	"example.com/catena/internal/check/testsize"
)

// Parallel is t.Parallel for a test that starts processes. It also waits for the test's turn.
//
// The -parallel of `go test` limits each package alone, so all packages together would starve
// their clusters. Turns are shared by all tests with the same temporary folder, and their number follows the cores.
//
// Call it first, so that the wait takes nothing from the test's own time limits. A test whose
// subtests are parallel calls t.Parallel and leaves this to them, since they would run one by one in its turn.
func Parallel(t *testing.T) {
	t.Helper()
	pauseUnlessInTurn(t)
	TakeCores(t, 1)
}

// pauseUnlessInTurn keeps a turn in use. A paused subtest queues behind tests that may be waiting for its parent's turn.
func pauseUnlessInTurn(t *testing.T) {
	if !havingCores.has(t) {
		t.Parallel()
	}
}

// Long is Parallel for a test that takes more than about 10 s, which -short skips.
func Long(t *testing.T) {
	t.Helper()
	testsize.Long(t)
	Parallel(t)
}

// Large is Long for a test whose files take more than about 2 GB. Only three of those run at once.
func Large(t *testing.T) {
	t.Helper()
	testsize.Long(t)
	pauseUnlessInTurn(t)
	awaitTurns(t, "disk", 1, 3)
	TakeCores(t, 1)
}

var havingCores marks

// TakeCores waits until so many turns are the test's, unless it or a parent has some. A cluster's processes wait for
// much of the time, and take about a core. With the race detector everything takes about twice as much.
func TakeCores(t testing.TB, cores int) {
	t.Helper()
	if havingCores.has(t) {
		return
	}
	if DetectsRaces() {
		cores *= 2
	}
	all := 3 + runtime.NumCPU()*3/8
	awaitTurns(t, "cores", min(cores, all), all)
	havingCores.add(t)
}

// awaitTurns lets one test at a time gather its turns, since two that each had some could wait for ever.
func awaitTurns(t testing.TB, kind string, wanted, all int) {
	t.Helper()
	dir, began := filepath.Join(os.TempDir(), fmt.Sprint("catena-turns-", os.Getuid()), kind), time.Now()
	await := func(dir string, count int) *os.File {
		for ; ; time.Sleep(50 * time.Millisecond) {
			if turn, err := takeTurn(dir, count); err != nil {
				t.Fatal(err)
			} else if turn != nil {
				return turn
			}
		}
	}
	defer await(dir+"-gate", 1).Close()
	for range wanted {
		turn := await(dir, all)
		t.Cleanup(func() { _ = turn.Close() })
	}
	t.Logf("waited %.1f s for its turn at the %s", time.Since(began).Seconds(), kind)
}

// takeTurn returns one of count files in dir with its lock, or nil if all are locked. A killed test's lock ends with it.
func takeTurn(dir string, count int) (*os.File, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	for i := range count {
		// os.Open would add a line to the log of files that `go test` keeps for its cache, at every attempt.
		path := filepath.Join(dir, strconv.Itoa(i))
		fd, err := syscall.Open(path, syscall.O_CREAT|syscall.O_RDONLY|syscall.O_CLOEXEC, 0o600)
		if err != nil {
			return nil, fmt.Errorf("open %s: %w", path, err)
		}
		if err = syscall.Flock(fd, syscall.LOCK_EX|syscall.LOCK_NB); err == nil {
			return os.NewFile(uintptr(fd), path), nil
		}
		if _ = syscall.Close(fd); !errors.Is(err, syscall.EWOULDBLOCK) {
			return nil, fmt.Errorf("lock %s: %w", path, err)
		}
	}
	return nil, nil
}
