package index

import (
	"context"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"example.com/catena"
)

// updatesAtOnce is how many records or entries are looked at side by side.
const updatesAtOnce = 32

// Faults counts the entries that records lack, and those that no record should have.
type Faults struct{ Missing, Stale int }

// Check compares a partition's records with their entries, while they are in use. Each fault was real at some moment.
// If any records pass the limits of an index, it still looks at all others, and then returns an error that names one.
func (t Table) Check(ctx context.Context, c *catena.Client, partition string) (Faults, error) {
	return t.compare(ctx, c, partition, false)
}

// Repair is a Check that also mends what it finds, and can be interrupted and run again. It fills a new index, and
// deletes one that the table no longer has. Run it once every writer has the table's present indexes.
func (t Table) Repair(ctx context.Context, c *catena.Client, partition string) (Faults, error) {
	return t.compare(ctx, c, partition, true)
}

func (t Table) compare(ctx context.Context, c *catena.Client, partition string, mend bool) (f Faults, err error) {
	if err := t.check(t.Prefix); err != nil {
		return f, err
	}
	var unfit atomic.Pointer[error]
	f.Missing, err = sumOver(ctx, c, partition, t.Prefix, func(run *catena.Run, key string) (missing int, _ error) {
		record, err := run.Get(key)
		entries, why := t.storedEntriesOf(key, record)
		if why != nil {
			unfit.CompareAndSwap(nil, &why)
		}
		if err != nil || len(entries) == 0 {
			return 0, err
		}
		stored, err := run.GetMany(entries...)
		for i, v := range stored {
			if string(v.Bytes) != key {
				if missing++; mend {
					run.Put(entries[i], []byte(key))
				}
			}
		}
		return missing, err
	})
	if err != nil {
		return f, err
	}
	f.Stale, err = sumOver(ctx, c, partition, t.entriesPrefix(), func(run *catena.Run, entry string) (stale int, _ error) {
		v, err := run.Get(entry)
		if err != nil || !v.Exists() {
			return 0, err
		}
		if key := string(v.Bytes); t.check(key) == nil {
			if record, err := run.Get(key); err != nil || t.hasEntry(key, record, entry) {
				return 0, err
			}
		}
		if mend {
			run.Delete(entry)
		}
		return 1, nil
	})
	if why := unfit.Load(); err == nil && why != nil {
		return f, *why
	}
	return f, err
}

// sumOver runs an update for each key under a prefix, and adds up what their last runs return.
func sumOver(ctx context.Context, c *catena.Client, partition, prefix string, look func(run *catena.Run, key string) (int, error)) (sum int, _ error) {
	var mu sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(updatesAtOnce)
	for item, err := range c.Browse(ctx, partition, catena.Prefix(prefix)) {
		if err != nil {
			group.Go(func() error { return err })
			break
		}
		group.Go(func() error {
			var found int
			_, err := c.Update(ctx, partition, func(run *catena.Run) (err error) {
				found, err = look(run, item.Key)
				return err
			})
			mu.Lock()
			defer mu.Unlock()
			sum += found
			return err
		})
	}
	err := group.Wait()
	return sum, err
}
