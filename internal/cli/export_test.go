package cli

import (
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
)

func TestAnExportReplacesNoFileThatAppearsMeanwhile(t *testing.T) { raceExports(t, func() {}) }

// raceExports wants one of several exports to the same name to succeed. Each calls prepare first, in its own goroutine.
func raceExports(t *testing.T, prepare func()) {
	for round := range 200 {
		path := filepath.Join(t.TempDir(), "export")
		var ready, exports sync.WaitGroup
		var succeeded atomic.Int32
		ready.Add(4)
		for range 4 {
			exports.Go(func() {
				prepare()
				err := writeWhole(path, func(*os.File) error {
					ready.Done()
					ready.Wait()
					return nil
				})
				if err == nil {
					succeeded.Add(1)
				}
			})
		}
		exports.Wait()
		if files, _ := os.ReadDir(filepath.Dir(path)); succeeded.Load() != 1 || len(files) != 1 {
			t.Fatalf("in round %d, %d exports succeeded and left %v", round, succeeded.Load(), files)
		}
	}
}
