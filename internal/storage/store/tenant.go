package store

import (
	"sync/atomic"

	"example.com/catena/internal/base/cluster"
)

// tenant is a shard as the engine knows it: a folder, a database, and a part of the memory.
// The shard embeds it, and attaches a folder or a medium before any other use.
type tenant struct {
	id cluster.ShardID
	// wake tells the shard's owner that it has work. It does not block, and any goroutine may call it.
	wake func()
	use  usage

	env *engineEnv
	dir string
	// db is replaced by a snapshot.
	db atomic.Pointer[database]
	// pendingSize is the last promise.
	pendingSize atomic.Int64
}

// newTenant returns one that has no database yet.
func (e *engineEnv) newTenant(dir string, id cluster.ShardID, wake func()) tenant {
	return tenant{env: e, id: id, dir: dir, wake: wake}
}

// database returns the present one, which may be closed or damaged.
func (s *tenant) database() *database { return s.db.Load() }

// starter builds a shard's tables above a database that has just been opened, and has this meta.
type starter func(*database, meta)

// attachFolder opens the database in the tenant's folder, which it creates if need be, and joins the memory.
func (s *tenant) attachFolder(start starter) error {
	number, err := s.env.tidy(s.dir)
	if err != nil {
		return err
	}
	if err := s.attach(number, start); err != nil {
		return err
	}
	s.env.memory.join(s)
	return nil
}

func (s *tenant) attach(number int, start starter) error {
	d, m, err := s.openDatabase(number)
	if err != nil {
		return err
	}
	s.adopt(d, m, start)
	return nil
}

func (s *tenant) adopt(d *database, m meta, start starter) {
	m.shard, d.durable = s.id, m.position
	s.db.Store(d)
	start(d, m)
}

// closeDatabase waits for all work on it. It may be repeated.
func (s *tenant) closeDatabase() error {
	d := s.db.Load()
	d.backing.hurry()
	return d.shut()
}

// promise notes the bytes that the shard's holds and decisions have, or may yet write.
func (s *tenant) promise(bytes int64) {
	if bytes != s.pendingSize.Load() {
		s.pendingSize.Store(bytes)
	}
}
