// Package diskuse measures what a folder takes of its disk.
package diskuse

import (
	"io/fs"
	"path/filepath"
	"syscall"
)

// Allocated is Counter.Allocated for one folder.
func Allocated(dir string) int64 { return Counter{}.Allocated(dir) }

// Counter counts a file with several links once, in the first folder that it meets it in. It enters no folder twice.
type Counter map[fileID]bool

type fileID struct{ device, inode uint64 }

// Allocated passes over the files that it cannot examine, since they come and go during the walk.
func (seen Counter) Allocated(dir string) (total int64) {
	const blockSize = 512
	_ = filepath.WalkDir(dir, func(path string, entry fs.DirEntry, _ error) error {
		var stat syscall.Stat_t
		err := syscall.Stat(path, &stat)
		id := fileID{uint64(stat.Dev), stat.Ino} //nolint:unconvert // its type differs between systems
		if err == nil && !seen[id] {
			seen[id] = true
			total += stat.Blocks * blockSize
		} else if err == nil && entry != nil && entry.IsDir() {
			return filepath.SkipDir
		}
		return nil
	})
	return total
}
