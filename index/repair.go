package index

import (
	"context"
	"errors"
	"fmt"
	"slices"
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
// A record that is too busy to be mended is named in the error, like one that passes the limits.
func (t Table) Repair(ctx context.Context, c *catena.Client, partition string) (Faults, error) {
	return t.compare(ctx, c, partition, true)
}

func (t Table) compare(ctx context.Context, c *catena.Client, partition string, mend bool) (Faults, error) {
	if err := t.check(t.Prefix); err != nil {
		return Faults{}, err
	}
	p := &pass{Table: t, client: c, partition: partition, mend: mend}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(updatesAtOnce)
	p.visit(ctx, group, t.Prefix, p.findMissing)
	p.visit(ctx, group, t.entriesPrefix(), p.findStale)
	err := group.Wait()
	if why := p.skipped.Load(); err == nil && why != nil {
		err = *why
	}
	return Faults{int(p.missing.Load()), int(p.stale.Load())}, err
}

// pass is one Check or Repair. It finds each fault in a single read, which no writer can disturb.
type pass struct {
	Table
	client         *catena.Client
	partition      string
	mend           bool
	missing, stale atomic.Int64
	// skipped says why the first record that was left out was.
	skipped atomic.Pointer[error]
}

func (p *pass) skip(why error) {
	if why != nil {
		p.skipped.CompareAndSwap(nil, &why)
	}
}

func (p *pass) visit(ctx context.Context, group *errgroup.Group, prefix string, look func(context.Context, catena.Item) error) {
	for item, err := range p.client.Browse(ctx, p.partition, catena.Prefix(prefix)) {
		if err != nil {
			group.Go(func() error { return err })
			return
		}
		group.Go(func() error { return look(ctx, item) })
	}
}

// findMissing looks at the entries that the record had when it was browsed. Any that it has gained since came with a Put.
func (p *pass) findMissing(ctx context.Context, record catena.Item) error {
	expected, unfit := p.storedEntriesOf(record.Key, record.Value)
	if p.skip(unfit); len(expected) > MaxEntries {
		p.skip(tooWide(record.Key))
		return nil
	} else if len(expected) == 0 {
		return nil
	}
	s, err := p.client.Read(ctx, catena.NewQuery(p.partition).Get(record.Key).Get(expected...))
	if err != nil {
		return err
	}
	var absent []string
	for i, entry := range expected {
		if string(s.Values[1+i].Bytes) != record.Key {
			absent = append(absent, entry)
		}
	}
	missing := p.dueAmong(absent, record.Key, s.Values[0])
	if p.missing.Add(int64(len(missing))); len(missing) == 0 {
		return nil
	}
	return p.update(ctx, record.Key, func(run *catena.Run) error {
		now, err := run.Get(record.Key)
		for _, entry := range p.dueAmong(missing, record.Key, now) {
			run.Put(entry, []byte(record.Key))
		}
		return err
	})
}

// dueAmong returns those of the entries that the stored record must be given. One with too many gets none, or it could not be deleted.
func (t Table) dueAmong(some []string, key string, v catena.Value) []string {
	entries, _ := t.storedEntriesOf(key, v)
	if len(entries) > MaxEntries {
		return nil
	}
	return slices.DeleteFunc(entries, func(entry string) bool { return !slices.Contains(some, entry) })
}

// findStale looks at an entry and at the record that it named when it was browsed. If it names another by now, a Put wrote it.
func (p *pass) findStale(ctx context.Context, entry catena.Item) error {
	key, keys := string(entry.Bytes), []string{entry.Key}
	if p.check(key) == nil && len(key) <= catena.MaxKeySize {
		keys = append(keys, key)
	}
	isStale := func(values []catena.Value) bool {
		return values[0].Exists() && string(values[0].Bytes) == key && (len(values) == 1 || !p.hasEntry(key, values[1], entry.Key))
	}
	s, err := p.client.Read(ctx, catena.NewQuery(p.partition).Get(keys...))
	if err != nil || !isStale(s.Values) {
		return err
	}
	p.stale.Add(1)
	return p.update(ctx, key, func(run *catena.Run) error {
		values, err := run.GetMany(keys...)
		if err == nil && isStale(values) {
			run.Delete(entry.Key)
		}
		return err
	})
}

// update mends a record's entries, if the pass does that. Writers that starve it stop no other record.
func (p *pass) update(ctx context.Context, key string, mend func(*catena.Run) error) error {
	if !p.mend {
		return nil
	}
	runs := 0
	_, err := p.client.Update(ctx, p.partition, func(run *catena.Run) error { runs++; return mend(run) })
	// Only a conflict leads to a second run. The outcome then depends on where in the last run the deadline falls.
	late := errors.Is(err, catena.ErrUnknown) || errors.Is(err, catena.ErrRetryable)
	if errors.Is(err, catena.ErrConflict) || late && runs > 1 {
		p.skip(fmt.Errorf("index: the record %q is too busy to be repaired: %w", key, err))
		return nil
	}
	return err
}
