package engine

import (
	"errors"
	"sync/atomic"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/storage/store/record"
)

// Tenant is a shard as the engine knows it: a folder, a database, and a part of the memory.
// The shard embeds it, and attaches a folder or a medium before any other use.
type Tenant struct {
	ID cluster.ShardID
	// Wake tells the shard's owner that it has work. It does not block, and any goroutine may call it.
	Wake func()
	Use  Usage

	env *Env
	dir string
	// db is replaced by a snapshot.
	db atomic.Pointer[Database]
	// pendingSize is the last promise.
	pendingSize atomic.Int64
}

// NewTenant returns one that has no database yet.
func (e *Env) NewTenant(dir string, id cluster.ShardID, wake func()) Tenant {
	return Tenant{env: e, ID: id, dir: dir, Wake: wake}
}

// Database returns the present one, which may be closed or damaged.
func (s *Tenant) Database() *Database { return s.db.Load() }

// Starter builds a shard's tables above a database that has just been opened, and has this meta.
type Starter func(*Database, record.Meta)

// AttachFolder opens the database in the tenant's folder, which it creates if need be, and joins the memory.
func (s *Tenant) AttachFolder(start Starter) error {
	number, err := s.env.tidy(s.dir)
	if err != nil {
		return err
	}
	if err := s.attach(number, start); err != nil {
		return err
	}
	s.env.Memory.join(s)
	return nil
}

func (s *Tenant) attach(number int, start Starter) error {
	d, m, err := s.openDatabase(number)
	if err != nil {
		return err
	}
	s.adopt(d, m, start)
	return nil
}

func (s *Tenant) adopt(d *Database, m record.Meta, start Starter) {
	m.Shard, d.durable = s.ID, m.Position
	s.db.Store(d)
	start(d, m)
}

// CloseDatabase waits for all work on it. It may be repeated.
func (s *Tenant) CloseDatabase() error {
	d := s.db.Load()
	d.backing.hurry()
	return d.shut()
}

// Promise notes the bytes that the shard's holds and decisions have, or may yet write.
func (s *Tenant) Promise(bytes int64) {
	if bytes != s.pendingSize.Load() {
		s.pendingSize.Store(bytes)
	}
}

// Damaged reports whether the database cannot be trusted. A damaged shard
// applies nothing and answers calls as the wrong node, until Install.
func (s *Tenant) Damaged() bool { return s.Database().damaged.Load() }

// Condemn marks the shard as damaged.
func (s *Tenant) Condemn() {
	s.Database().Damage(errors.New("its state differs from the other replicas'"))
}
