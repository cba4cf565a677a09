package jsonl

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"example.com/catena/internal/backup/control"
	"example.com/catena/internal/backup/format"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/engine"
	"example.com/catena/internal/storage/store/record"
)

// An export is a whole state. A key of it that a cluster lacks may have been moved or spent since, and would then exist twice.
// Nothing tells a key that never came from one that came and went. So an export's keys go only into a new place:
// a cluster that has never been written to or, for a copy under another name, an unused partition.

// ErrWouldDouble marks the refusal of an export that does not fit what has happened in the cluster.
var ErrWouldDouble = errors.New("could then exist twice")

const mergeAdvice = "Import it into a new cluster, or as a copy under a new partition's name, or restore the partition from a backup. If you mean to merge it, add --merge"

// mostNamed bounds the partitions or IDs that a refusal lists.
const mostNamed = 20

// listOf sorts the names.
func listOf(names []string) string {
	slices.Sort(names)
	if more := len(names) - mostNamed; more > 0 {
		names = append(names[:mostNamed], fmt.Sprintf("and %d more", more))
	}
	return "\n  " + strings.Join(names, "\n  ")
}

// errNotNew is wrapped with what the place has been through.
var errNotNew = errors.New("an export's keys go only into a new cluster, or under another name into an unused partition")

func (m *importer) notNew(because string) error {
	place := "the cluster"
	if m.copy != "" {
		place = fmt.Sprintf("the partition %.64q", m.copy)
	}
	return fmt.Errorf("%w, but %s %s", errNotNew, place, because)
}

// checkPlace returns errNotNew unless the place is new, or was when an import of this input claimed it. It stores nothing.
func (m *importer) checkPlace(ctx context.Context) (err error) {
	if m.stage, err = m.findStage(ctx); err == nil && m.stage == claimed {
		err = m.claim(ctx)
	}
	if err != nil {
		return err
	} else if m.stage == finished {
		return m.notNew("has had this import already")
	}
	return m.withCut(ctx, m.copy, func(cut *control.Cut) error {
		for _, part := range cut.Parts {
			switch {
			case m.copy != "":
			// A loss that the input knows of came before it, and so has hidden no import of it.
			case part.LostElsewhere() > m.lost:
				return m.notNew("may have lost part of its history in a forced recovery")
			case m.stage == unclaimed && part.Version != 0:
				return m.notNew("has been written to")
			}
		}
		if m.stage == storing {
			return nil
		}
		return m.checkEmpty(ctx, cut)
	})
}

// checkEmpty returns errNotNew if the place has a key, or an ID other than a refusal. Once it is claimed, its named IDs may be the input's.
func (m *importer) checkEmpty(ctx context.Context, cut *control.Cut) error {
	return eachRow(ctx, cut, engine.Selection{Exported: true, Of: []byte(m.copy)}, func(r *record.Row) error {
		switch {
		case m.copy != "" && string(r.Partition) != m.copy:
		case r.Kind == record.KeyRow:
			return m.notNew(fmt.Sprintf("has the key %.64q in %.64q", r.Name, r.Partition))
		case r.Kind == record.ExpiringIDRow && !isRefusal(r), r.Kind == record.NamedIDRow && m.stage == unclaimed && !isRefusal(r):
			return m.notNew("has been written to")
		}
		return nil
	})
}

func isRefusal(id *record.Row) bool {
	verdict := id.Value.Bytes
	return !id.IsFence() && record.WellFormed(verdict) && wire.Status(record.OutcomeIn(verdict)[0]) == wire.Refused
}

// withCut leaves the other shards alone if only is a partition.
func (m *importer) withCut(ctx context.Context, only string, use func(*control.Cut) error) error {
	return m.WithHeads(func(c *control.Cluster) error {
		cutOf := c.CutAll
		if only != "" {
			cutOf = func(ctx context.Context) (*control.Cut, error) { return c.CutOwner(ctx, only) }
		}
		cut, err := cutOf(ctx)
		if err != nil {
			return err
		}
		defer cut.Close()
		return use(cut)
	})
}

func eachRow(ctx context.Context, cut *control.Cut, wanted engine.Selection, visit func(*record.Row) error) error {
	take := func(r *record.Row, _ []byte) error { return visit(r) }
	for _, part := range cut.Parts {
		if err := part.Scan(ctx, wanted, func(block []byte) error { return format.Records(block, take) }); err != nil {
			return err
		}
	}
	return nil
}

// eachID visits the named IDs that start with a prefix, as of one instant. only may be empty for all partitions.
func (m *importer) eachID(ctx context.Context, only, prefix string, visit func(*record.Row)) error {
	wanted := engine.Selection{KeysOnly: true, OnlyNamed: true, Partition: []byte(only), Prefix: []byte(prefix)}
	return m.withCut(ctx, only, func(cut *control.Cut) error {
		return eachRow(ctx, cut, wanted, func(id *record.Row) error { visit(id); return nil })
	})
}

// differences has a key of each partition that is not as the input gives it.
type differences struct {
	mu          sync.Mutex
	byPartition map[string]string
}

// noteDifferences is for a batch that this run does not store.
func (m *importer) noteDifferences(ctx context.Context, b *batch) error {
	missing, other, err := compare(ctx, m.client, b.partition, b.rows)
	live := slices.DeleteFunc(other, hasExpired)
	m.spared.Add(int64(len(other) - len(live)))
	m.differences.mu.Lock()
	defer m.differences.mu.Unlock()
	if missing = slices.DeleteFunc(missing, hasExpired); len(missing) > 0 {
		m.differences.byPartition[b.partition] = fmt.Sprintf("the partition %.64q, which lacks the key %.64q", b.partition, missing[0].key)
	} else if len(live) > 0 {
		m.differences.byPartition[b.partition] = fmt.Sprintf("the partition %.64q, which has another value for the key %.64q", b.partition, live[0].key)
	}
	return err
}

// err says why the keys that differ are not stored, if any does.
func (d *differences) err(why error, advice string) error {
	if len(d.byPartition) == 0 {
		return nil
	}
	return fmt.Errorf("%w. What has been moved or spent %w, in:%s\n%s", why, ErrWouldDouble, listOf(slices.Collect(maps.Values(d.byPartition))), advice)
}
