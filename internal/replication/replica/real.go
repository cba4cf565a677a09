package replica

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strconv"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/cpu/cores"
	"example.com/catena/internal/base/cpu/rounds"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/replication/bulk"
	"example.com/catena/internal/replication/wal"
	"example.com/catena/internal/storage/background"
	"example.com/catena/internal/storage/space"
	"example.com/catena/internal/storage/store"
	"example.com/catena/internal/storage/store/engine"
)

// claimPatience is how long a joiner holds a snapshot's stream open while it waits for space.
const claimPatience = 5 * time.Second

// Real has the parts of a node that make its Machine.
type Real struct {
	Rounds *rounds.Pool
	Bulk   *background.Inflow
	FS     vfs.FS
	Dir    string // holds one folder for each shard
	Log    *wal.Log
	Stores *store.Env
	Copier *bulk.Client
	Space  *space.Account
	// Shards is the most that the cluster can have. A folder with a higher number is not a shard's.
	Shards int
	// AsideDir is made when the first entries are set aside.
	AsideDir string
}

// Machine reads which databases the node has.
func (r Real) Machine() (Machine, error) {
	folders, err := r.findFolders()
	if err != nil {
		return Machine{}, fmt.Errorf("list the shards' folders: %w", err)
	}
	if err := r.Stores.KeepCuts(r.Dir); err != nil {
		return Machine{}, fmt.Errorf("list the cuts of backups: %w", err)
	}
	stores := &realStores{Real: r, folders: folders}
	if stores.catalog, err = openCatalog(r.FS, r.Dir, realLog{r.Log}); err != nil {
		return Machine{}, err
	}
	return Machine{realScheduler{r.Rounds, r.Bulk}, realLog{r.Log}, stores, r.Copier, r.Space}, nil
}

func (r Real) findFolders() (shards []cluster.ShardID, _ error) {
	names, err := engine.ShardFolders.List(r.FS, r.Dir)
	for _, name := range names {
		if id := engine.ShardFolders.Number(name); id < r.Shards {
			shards = append(shards, cluster.ShardID(id))
		}
	}
	return shards, err
}

type realScheduler struct {
	*rounds.Pool
	bulk *background.Inflow
}

func (s realScheduler) AdmitBulk(now time.Time, bytes, others int, pressure float64) time.Duration {
	return s.bulk.Admit(now, bytes, others, pressure)
}

func (s realScheduler) NewTask(_ cluster.ShardID, run func(time.Time)) Task {
	return s.Pool.NewTask(run)
}

func (realScheduler) Now() time.Time        { return time.Now() }
func (realScheduler) Cores() int            { return cores.Count() }
func (realScheduler) Go(job func())         { go job() }
func (realScheduler) Sleep(d time.Duration) { time.Sleep(d) }

func (realScheduler) After(d time.Duration, f func()) (stop func() bool) {
	return time.AfterFunc(d, f).Stop
}

func (realScheduler) Receive(ctx context.Context, c <-chan struct{}) {
	select {
	case <-c:
	case <-ctx.Done():
	}
}

type realLog struct{ *wal.Log }

func (l realLog) Shard(id cluster.ShardID) ShardLog { return l.Log.Shard(id) }

type realStores struct {
	Real
	folders []cluster.ShardID
	catalog *catalog
}

func (s *realStores) dirOf(shard cluster.ShardID) string {
	return s.FS.PathJoin(s.Dir, strconv.FormatUint(uint64(shard), 10))
}

func (s *realStores) Configure(settings cluster.Settings) {
	s.Stores.AwaitRestore(settings.AwaitRestore)
	s.Stores.SetShards(settings.Shards)
}

func (s *realStores) MaySave(now time.Time, taken int) bool { return s.Stores.MaySave(now, taken) }

func (s *realStores) Starved() bool                     { return s.Stores.Starved() }
func (s *realStores) Folders() []cluster.ShardID        { return s.folders }
func (s *realStores) Listed(shard cluster.ShardID) bool { return s.catalog.has(shard) }

func (s *realStores) SetListed(shard cluster.ShardID, listed bool) error {
	return s.catalog.set(shard, listed)
}

func (s *realStores) HasFolder(shard cluster.ShardID) bool {
	_, err := s.FS.Stat(s.dirOf(shard))
	return !errors.Is(err, fs.ErrNotExist)
}

func (s *realStores) Expect(shard cluster.ShardID, least cluster.Seq) error {
	return s.Stores.Expect(s.dirOf(shard), least)
}

func (s *realStores) Open(shard cluster.ShardID, wake func()) (Store, error) {
	db, err := s.Stores.Open(s.dirOf(shard), shard, wake)
	if err != nil {
		return nil, err
	}
	return db, nil
}

func (s *realStores) Stage(ctx context.Context, shard cluster.ShardID, source cluster.Peer, least cluster.Seq, tally io.Writer) (Snapshot, error) {
	stream, size, err := s.Copier.Snapshot(ctx, source, shard, least)
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	patience, cancel := context.WithTimeout(ctx, claimPatience)
	defer cancel()
	claim, err := s.Space.Claim(patience, shard, size)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, claim.Release)
	staged, err := s.Stores.ReceiveSnapshot(ctx, s.dirOf(shard), io.TeeReader(stream, io.MultiWriter(tally, claim)))
	if err != nil {
		claim.Release()
		return nil, err
	}
	return realSnapshot{staged}, nil
}

type realSnapshot struct{ *engine.Snapshot }

func (s realSnapshot) At() cluster.Position   { return s.Position }
func (s realSnapshot) Replace(db Store) error { return db.(*store.Shard).Install(s.Snapshot) }
