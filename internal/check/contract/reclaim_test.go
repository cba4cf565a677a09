package contract

import (
	"fmt"
	"io/fs"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/catena"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

// filesSize adds up the files under dir whose names end in suffix.
func filesSize(dir, suffix string) (size int64) {
	// Files come and go during the walk, and those that are gone take no space.
	_ = filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && strings.HasSuffix(path, suffix) {
			if info, err := entry.Info(); err == nil {
				size += info.Size()
			}
		}
		return nil
	})
	return size
}

// verify compares the replicas, which has each put all that it has applied into its database.
func verify(t testing.TB, cluster *testcluster.Cluster) {
	command := exec.CommandContext(t.Context(), testcluster.Binary(t), "verify", "--cluster", cluster.Address())
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("verify: %v\n%s", err, output)
	}
}

func TestAnIdleClusterGivesSpaceBack(t *testing.T) {
	const keys, valueSize, perCommit = 10_000, 2000, 100
	testcluster.Long(t)
	cluster := testcluster.New(t, testcluster.Options{
		Settings: launch.Settings{Nodes: 3, Shards: 2, IDWindow: 20 * time.Second},
	})
	c, err := catena.NewClient(cluster.Address(), &catena.Options{Timeout: time.Minute})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	eachKey := func(partition string, step int, change func(txn *catena.Txn, key string)) {
		for first := 0; first < keys; first += step {
			txn := catena.NewTxn(partition)
			for n := first; n < first+step; n++ {
				change(txn, fmt.Sprintf("%05d", n))
			}
			if _, err := c.Commit(t.Context(), txn); err != nil {
				t.Fatal(err)
			}
		}
	}
	ways := map[string]func(*catena.Txn, string){
		"deleted":           func(txn *catena.Txn, key string) { txn.Delete(key) },
		"deleted by prefix": func(txn *catena.Txn, key string) { txn.DeletePrefix(key) },
		"made smaller":      func(txn *catena.Txn, key string) { txn.Put(key, nil) },
	}
	for partition := range ways {
		eachKey(partition, perCommit, func(txn *catena.Txn, key string) { txn.Put(key, make([]byte, valueSize)) })
	}
	eachKey("large values", perCommit, func(txn *catena.Txn, key string) {
		if strings.HasSuffix(key, "00") {
			txn.Put(key, make([]byte, perCommit*valueSize))
		}
	})
	ways["large values"] = ways["deleted"]
	// An ID's record holds its partition's name, so these IDs take as much room as half of a partition.
	eachKey(strings.Repeat("p", valueSize/2), 1, func(txn *catena.Txn, _ string) { txn.Add("count", 1) })
	verify(t, cluster)
	if size := filesSize(cluster.Nodes()[0].Dir, ".sst"); size < 4*keys*valueSize {
		t.Fatalf("the tables take only %d bytes", size)
	}
	for partition, change := range ways {
		eachKey(partition, perCommit, change)
	}

	deleted := time.Now()
	for _, node := range cluster.Nodes() {
		for filesSize(node.Dir, ".sst") > 2<<20 || filesSize(node.Dir, ".log") > 20<<20 {
			if time.Sleep(time.Second); time.Since(deleted) > 2*time.Minute {
				t.Fatalf("%s still has %d bytes of tables and %d of log", node.Name, filesSize(node.Dir, ".sst"), filesSize(node.Dir, ".log"))
			}
		}
	}
	t.Logf("the space came back after %v", time.Since(deleted).Round(time.Second))
	if items, err := c.ScanAll(t.Context(), "made smaller", catena.Range{}); err != nil || len(items) != keys {
		t.Errorf("%d of %d keys are left: %v", len(items), keys, err)
	}
}
