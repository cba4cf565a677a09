// Package diskuse measures what a folder takes of its disk.
package diskuse

import (
	"io/fs"
	"path/filepath"
	"syscall"
)

// Allocated counts a file with several links once. Files come and go
// during the walk, so it passes over those that it cannot examine.
func Allocated(dir string) (total int64) {
	const blockSize = 512
	seen := map[uint64]bool{}
	_ = filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
		var stat syscall.Stat_t
		err := syscall.Stat(path, &stat)
		if err == nil && !seen[stat.Ino] {
			seen[stat.Ino] = true
			total += stat.Blocks * blockSize
		}
		return nil
	})
	return total
}
