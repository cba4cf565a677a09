package damage

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"example.com/catena/internal/check/testcluster"
)

// harm is one way to hurt one file or folder of a node.
type harm struct {
	// path is relative to the node's folder.
	path, how string
	do        func(r *rig, node *testcluster.Process, path string) error
}

var numbers = regexp.MustCompile(`[0-9a-f]{16}|[0-9]+`)

// kindOf leaves out the numbers that tell one file from others of its kind.
func kindOf(path string) string { return numbers.ReplaceAllString(path, "N") }

// sample lists the files and folders under dir: the first and the last of each kind.
// The last segment is the spare, so the newest is added. One shard stands for all.
func (r *rig) sample(dir string) (paths []string) {
	byKind := map[string][]string{}
	r.must(fs.WalkDir(os.DirFS(dir), ".", func(path string, _ fs.DirEntry, err error) error {
		if path == "shards/1" {
			return fs.SkipDir
		}
		if path != "." {
			byKind[kindOf(path)] = append(byKind[kindOf(path)], path)
		}
		return err
	}))
	for _, kind := range slices.Sorted(maps.Keys(byKind)) {
		all := byKind[kind]
		last := len(all) - 1
		if kind == "log/vN-N-N.log" {
			last--
		}
		paths = slices.Concat(paths, all[:1], all[max(last, 1):])
	}
	return paths
}

// harmsTo lists what can be done to path in the node's folder dir, which has had the older contents.
func (r *rig) harmsTo(dir, path string, older map[string]string) []harm {
	harms := []harm{{path, "removed", func(_ *rig, _ *testcluster.Process, path string) error { return os.RemoveAll(path) }}}
	now := r.contentOf(filepath.Join(dir, path))
	for _, when := range slices.Sorted(maps.Keys(older)) {
		old := filepath.Join(older[when], path)
		if then := r.contentOf(old); exists(old) && !bytes.Equal(then, now) {
			now = then // An equal copy from another time would add nothing.
			harms = append(harms, harm{path, "as " + when, func(_ *rig, _ *testcluster.Process, path string) error {
				return errors.Join(os.RemoveAll(path), copyTree(old, path, true))
			}})
		}
	}
	content, err := os.ReadFile(filepath.Join(dir, path))
	if err != nil || len(content) == 0 {
		return harms
	}
	// The zeros that a file was prepared with say nothing.
	used := int64(max(len(bytes.TrimRight(content, "\x00")), 5))
	rewrite := func(how string, change func(path string) error) {
		harms = append(harms, harm{path, how, func(_ *rig, _ *testcluster.Process, path string) error {
			return errors.Join(os.Remove(path), os.WriteFile(path, content, 0o600), change(path))
		}})
	}
	rewrite("flipped in the middle", func(path string) error { return flipBit(path, used/2) })
	rewrite("flipped at the end", func(path string) error { return flipBit(path, used-5) })
	rewrite("cut", func(path string) error { return os.Truncate(path, used-5) })
	return append(harms, harm{path, "unreadable", func(r *rig, node *testcluster.Process, path string) error {
		r.setBadBlock(node, r.blockAt(path, used/2))
		return nil
	}})
}

// contentOf returns a file's bytes, or the names and bytes of all in a folder.
func (r *rig) contentOf(path string) []byte {
	content, _ := os.ReadFile(path)
	entries, _ := os.ReadDir(path)
	for _, e := range entries {
		sum := sha256.Sum256(r.contentOf(filepath.Join(path, e.Name())))
		content = slices.Concat(content, []byte(e.Name()), sum[:])
	}
	return content
}

// copyTree copies a file or a folder. With link it only links the large files of a log,
// which a later run never writes to unless the log is trimmed.
func copyTree(from, to string, link bool) error {
	return filepath.Walk(from, func(path string, info fs.FileInfo, err error) error {
		target := to + strings.TrimPrefix(path, from)
		switch {
		case err != nil:
			return err
		case info.IsDir():
			return os.Mkdir(target, 0o700)
		case link && info.Size() > 1<<20 && filepath.Base(filepath.Dir(path)) == "log":
			return os.Link(path, target)
		}
		content, err := os.ReadFile(path)
		return errors.Join(err, os.WriteFile(target, content, 0o600))
	})
}

// awaitQuiet returns once no file under dir has changed for far longer than the log takes to confirm its last round.
func (r *rig) awaitQuiet(dir string) {
	for last := time.Now(); time.Since(last) < 500*time.Millisecond; time.Sleep(50 * time.Millisecond) {
		_ = filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
			if err == nil && info.ModTime().After(last) {
				last = info.ModTime()
			}
			return nil
		})
	}
}
