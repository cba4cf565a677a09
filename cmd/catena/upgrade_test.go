package main

import (
	"archive/zip"
	"cmp"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	levels "example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

// oldPort is the first of each cluster in testdata, whose members' folders hold their addresses.
const oldPort = 30860

var releases = []string{"0.2.0", "0.3.0", "0.4.0", "0.5.0", "0.6.0", "0.7.0", "0.8.0"}

// ownLevels has the releases whose clusters go on at their own level. The others start at level 2.
var ownLevels = map[string]string{"0.8.0": "Level: 3"}

// releasesWithFeed have an archive, a cursor, a moved range and the guilds' keys in their data too.
var releasesWithFeed = releases[4:]

// unpack returns a folder with what testdata/cluster.sh has made with a release.
func unpack(s shell, release string) string {
	archive, err := zip.OpenReader("testdata/cluster-" + release + ".zip")
	s.must(err)
	defer archive.Close()
	dir := s.TempDir()
	s.must(os.CopyFS(dir, archive))
	return dir
}

// awaitOldPorts lets runs of the tests on one machine take turns.
// It comes before newShell, so that the wait takes nothing from the test's own time.
func awaitOldPorts(t *testing.T) {
	deadline := time.Now().Add(3 * patience)
	for {
		guard, err := net.Listen("tcp", launch.Loopback(oldPort-1))
		if err == nil {
			t.Cleanup(func() { _ = guard.Close() })
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("the old cluster's ports stay taken: %v", err)
		}
		time.Sleep(100 * time.Millisecond)
	}
}

func checkOldIDs(s shell) {
	s.prints("12\n", "add", "realm-1", "gold", "7", "--expiring-id", "01980000-0000-7000-8000-000000000001")
	s.fails(invalid, "different request", "add", "realm-1", "gold", "6", "--id", "order")
	for realm := 1; realm <= 6; realm++ {
		s.prints("5\n", "add", "realm-"+strconv.Itoa(realm), "gold", "5", "--id", "order")
	}
}

// checkOldGift repeats a commit over two partitions, which was the nth of its kind.
func checkOldGift(s shell, id string, n int) {
	file := filepath.Join(s.TempDir(), "gift.json")
	s.must(os.WriteFile(file, []byte(`{"partition": "guild-1", "ops": [{"key": "sent", "add": 1}, {"partition": "guild-2", "key": "got", "add": 1}]}`), 0o600))
	if got, want := s.ok("txn", file, "--id", id), fmt.Sprintf(`["%d","%d"]`, n, n); !strings.Contains(got, want) || !strings.Contains(got, "replay") {
		s.Errorf("the repeat of %s gives %s", id, got)
	}
	s.prints("1\n", "add", "guild-1", "rewards", "1", "--id", "reward", "--keep-id", "500000h")
}

// exportedKeys returns the lines of keys in the export that the release made just after its backup.
func exportedKeys(s shell, dir string) []string {
	export, err := os.ReadFile(filepath.Join(dir, "backup.jsonl"))
	s.must(err)
	return slices.DeleteFunc(sortedLines(string(export)), func(line string) bool {
		return strings.Contains(line, `"partition":`) && !strings.Contains(line, `"key":`)
	})
}

func sortedLines(text string) []string { return slices.Sorted(strings.Lines(text)) }

func TestAKilledClusterOfEachReleaseOpensWhole(t *testing.T) {
	testcluster.Long(t)
	for _, release := range releases {
		t.Run(release, func(t *testing.T) { openKilledCluster(t, release) })
	}
}

var afterLateGift = strings.NewReplacer(`"sent","counter":"1"`, `"sent","counter":"2"`, `"got","counter":"1"`, `"got","counter":"2"`)

// checkOldCursor goes on from a cursor that the release gave before its first write.
func checkOldCursor(s shell, data string) {
	cursor, err := os.ReadFile(filepath.Join(data, "cursor"))
	s.must(err)
	file := filepath.Join(s.TempDir(), "cursor")
	s.must(os.WriteFile(file, cursor, 0o600))
	got := slices.Collect(strings.Lines(s.ok("changes", "guild-2", "--cursor-file", file)))
	if len(got) != 2 || !strings.Contains(got[0], `"gift"`) || !strings.Contains(got[1], `"late-gift"`) {
		s.Errorf("the feed has %q", got)
	}
}

func openKilledCluster(t *testing.T, release string) {
	awaitOldPorts(t)
	s := newShell(t, launch.Loopback(oldPort))
	data, withFeed := unpack(s, release), slices.Contains(releasesWithFeed, release)
	dir := filepath.Join(data, "cluster")
	var want strings.Builder
	for _, line := range exportedKeys(s, data) {
		if strings.Contains(line, "guild-") {
			want.WriteString(afterLateGift.Replace(line))
		}
	}
	for realm, gold := range []int{112, 105, 105, 105, 105, 105} {
		name := fmt.Sprint("realm-", realm+1)
		fmt.Fprintf(&want, `{"partition":%q,"key":"ann/save","value":"%30000s"}`+"\n", name, name+" ann")
		fmt.Fprintf(&want, `{"partition":%q,"key":"dee/save","value":"%20000s"}`+"\n", name, name+" dee")
		fmt.Fprintf(&want, `{"partition":%q,"key":"gold","counter":"%d"}`+"\n", name, gold)
	}
	// The second start is on what the first has made of the folders.
	for _, level := range []string{cmp.Or(ownLevels[release], "Level: 2;"), fmt.Sprintf("Level: %d\n", levels.Highest)} {
		up := s.start(s.command("up", "--dir", dir, "--memory", "1GiB"))
		up.await("ready")
		checkOldIDs(s)
		s.prints("105\n", "add", "realm-2", "gold", "100", "--id", "late-order")
		if withFeed {
			checkOldGift(s, "gift", 1)
			checkOldGift(s, "late-gift", 2)
			checkOldCursor(s, data)
		}
		if got := sortedLines(s.export()); !slices.Equal(got, sortedLines(want.String())) {
			t.Fatalf("the keys are %.70q", got)
		}
		s.ok("wait", "--timeout", patience.String())
		s.ok("verify")
		s.shows(level)
		s.prints(atHighestLevel, "upgrade", "--for", patience.String())
		up.signal(syscall.SIGTERM)
		up.exits(0)
	}
}

func TestARebuildFromTheFoldersOfAnOldReleaseGivesLevel2(t *testing.T) {
	testcluster.Parallel(t)
	awaitOldPorts(t)
	s := newShell(t, launch.Loopback(oldPort))
	dir := filepath.Join(unpack(s, "0.6.0"), "cluster")
	logs, err := filepath.Glob(filepath.Join(dir, "membership*", "raft.log"))
	if s.must(err); len(logs) == 0 {
		t.Fatal("the data has no member's folder")
	}
	for _, log := range logs {
		s.must(os.RemoveAll(filepath.Dir(log)))
	}
	up := s.start(s.command("up", "--dir", dir, "--memory", "1GiB"))
	testcluster.Await(s.ctx, t, "the service is rebuilt", func() bool { return s.command("rebuild-membership", "--nodes", "4").Run() == nil })
	s.ok("wait", "--timeout", patience.String())
	s.shows("Level: 2;")
	checkOldIDs(s)
	checkOldGift(s, "late-gift", 2)
	up.signal(syscall.SIGTERM)
	up.exits(0)
}

func TestABackupOfEachReleaseRestores(t *testing.T) {
	testcluster.Parallel(t)
	for _, release := range releases {
		t.Run(release, func(t *testing.T) { restoreOld(t, release, "backup") })
	}
}

func TestAnArchiveOfEachReleaseRestores(t *testing.T) {
	testcluster.Parallel(t)
	for _, release := range releasesWithFeed {
		t.Run(release, func(t *testing.T) { restoreOld(t, release, "archive") })
	}
}

func restoreOld(t *testing.T, release, folder string) {
	_, s := smallCluster(t, 3)
	dir := unpack(s, release)
	s.ok("restore", filepath.Join(dir, folder))
	checkOldIDs(s)
	if slices.Contains(releasesWithFeed, release) {
		checkOldGift(s, "gift", 1)
	}
	if got := sortedLines(s.export()); !slices.Equal(got, exportedKeys(s, dir)) {
		t.Fatalf("the keys are %.70q", got)
	}
	// The export of that release imports, and differs in no key.
	s.ok("import", filepath.Join(dir, "backup.jsonl"))
}
