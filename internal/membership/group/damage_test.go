package group

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/files/durable"
)

// harm returns what becomes of a file, or nil if it is removed. older is an earlier content.
type harm func(content, older []byte) []byte

func harms() map[string]harm {
	all := map[string]harm{
		"removed":    func(_, _ []byte) []byte { return nil },
		"older copy": func(_, older []byte) []byte { return older },
	}
	const places = 8
	for place := range places + 1 {
		all[fmt.Sprintf("cut at %d of %d", place, places)] = func(content, _ []byte) []byte {
			return content[:(len(content)-1)*place/places]
		}
		all[fmt.Sprintf("bit flipped at %d of %d", place, places)] = func(content, _ []byte) []byte {
			content[(len(content)-1)*place/places] ^= 1 << (place % 8)
			return content
		}
	}
	return all
}

// harmed returns a copy of the member's disk with that harm done to one file. The folder
// also gets what a crash in the middle of a rewrite leaves, and a lock file that is not empty.
func (m *member) harmed(name string, harm harm, older *vfs.MemFS) *vfs.MemFS {
	must := func(err error) {
		if err != nil {
			m.world.Fatal(err)
		}
	}
	read := func(disk *vfs.MemFS) []byte {
		content, err := durable.ReadFile(disk, "data/"+logName)
		must(err)
		return content
	}
	files := map[string][]byte{logName: read(m.disk), logName + durable.TempSuffix: read(m.disk), lockName: []byte("lock")}
	present, err := m.disk.List("data")
	if must(err); slices.ContainsFunc(present, func(name string) bool { return files[name] == nil }) {
		m.world.Fatalf("the sweep does not know all of %v", present)
	}
	files[name] = harm(files[name], read(older))
	disk := vfs.NewCrashableMem()
	must(durable.MakeDir(disk, "data"))
	for name, content := range files {
		if content != nil {
			must(durable.ReplaceFile(disk, "data/harmed", content))
			must(disk.Rename("data/harmed", "data/"+name))
		}
	}
	must(durable.SyncDir(disk, "data"))
	return disk
}

// The harm strikes f members that have entries which only one other has, and that one starts late.
func TestNoHarmToAFileLosesAnEntry(t *testing.T) {
	for _, size := range []int{3, 5} {
		for _, file := range []string{logName, logName + durable.TempSuffix, lockName} {
			for name, harm := range harms() {
				t.Run(fmt.Sprintf("%d members, %s %s", size, file, name), func(t *testing.T) {
					t.Parallel()
					synctest.Test(t, func(t *testing.T) { survive(startWorld(t, size), file, harm) })
				})
			}
		}
	}
}

func survive(w *world, file string, harm harm) {
	older := map[*member]*vfs.MemFS{}
	for _, m := range w.members {
		older[m] = m.backup()
	}
	w.leaveOneHolder(func(m *member) *vfs.MemFS {
		m.disk = m.harmed(file, harm, older[m])
		g, err := m.open()
		if err == nil {
			g.Close()
			return m.disk
		}
		if file != logName || !strings.Contains(err.Error(), "with an empty folder") {
			w.Fatalf("%s does not start: %v", m.address, err)
		}
		return vfs.NewCrashableMem()
	})
	w.commit(3 * time.Second)
	w.startAll()
	w.mustCommit()
	w.awaitLevel()
}
