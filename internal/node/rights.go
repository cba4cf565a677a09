package node

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"example.com/catena/internal/storage/spares"
	"example.com/catena/internal/storage/store/engine"
)

// checkRights refuses the files that a run as another user has left. The node could read them, and
// would serve until it had to recycle a segment, or to link to a table for a backup or a repair.
func checkRights(logDir, shardsDir string) error {
	paths := append(filesOfNode(logDir), shardsDir)
	for _, part := range engine.ListParts(shardsDir) {
		paths = append(append(paths, filepath.Dir(part.Dir)), filesOfNode(part.Dir)...)
	}
	for _, path := range paths {
		if err := unix.Faccessat(unix.AT_FDCWD, path, unix.R_OK|unix.W_OK, unix.AT_EACCESS); errors.Is(err, fs.ErrPermission) {
			return fmt.Errorf("user %d may not write %s; if the node has run as another user, give its folder back with chown -R", os.Geteuid(), path)
		}
	}
	return nil
}

// filesOfNode returns dir, and its tables, segments, spills and drafts.
func filesOfNode(dir string) []string {
	paths := []string{dir}
	entries, _ := os.ReadDir(dir) // whoever opens the folder meets the same error
	for _, entry := range entries {
		if path := filepath.Join(dir, entry.Name()); kindOf(path) != spares.Other {
			paths = append(paths, path)
		}
	}
	return paths
}
