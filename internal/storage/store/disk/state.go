package disk

import (
	"errors"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"example.com/catena/internal/storage/store/disk/lookup"
)

// state is the only way for a reader to reach a database, and shows it each batch at one instant.
//
// An ingestion is not atomic to Pebble's readers. Pebble installs the new tables, and only then
// publishes their sequence number. In between, an iterator overlooks them, while a merge or the
// ingestion itself may already have dropped the rows that they replace. So while one is under
// way, all readers are given the database as it was before.
type state struct {
	db     *pebble.DB
	tables *lookup.Tables
	// changing is held for the whole of an ingestion. No reader takes it.
	changing sync.Mutex

	// mu is never held while the disk is used.
	mu sync.RWMutex
	// before is set during an ingestion. It keeps the earlier tables, and is only ever cloned.
	before *pebble.Iterator
}

func (s *state) newIterator() (*pebble.Iterator, error) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.before != nil {
		return s.before.Clone(pebble.CloneOptions{})
	}
	return s.db.NewIter(nil)
}

// change runs an ingestion, which readers see from just before change returns.
func (s *state) change(ingest func() error) error {
	s.changing.Lock()
	defer s.changing.Unlock()
	before, err := s.db.NewIter(nil)
	if err != nil {
		return err
	}
	s.tables.Hold(s.db)
	s.mu.Lock()
	s.before = before
	s.mu.Unlock()

	err = ingest()

	// Whoever has seen the batch in a lookup must see it in a new iterator too, and the other way round.
	s.mu.Lock()
	s.before = nil
	s.tables.Changed()
	s.mu.Unlock()
	return errors.Join(err, before.Close())
}
