package jsonl

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"example.com/catena"
	"example.com/catena/internal/backup/control"
	"example.com/catena/internal/backup/format"
	"example.com/catena/internal/base/parallel"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/engine"
	"example.com/catena/internal/storage/store/record"
)

// An export is a whole state. A key of it that a partition lacks may have been moved or spent since, and would then exist twice.
// So its keys go only into a partition that had no history when the import claimed it.

// ErrWouldDouble marks the refusal of an export that does not fit what has happened in the cluster.
var ErrWouldDouble = errors.New("could then exist twice")

const mergeAdvice = "To look at the export, import it into a new partition. If you mean to merge it, add --merge"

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

func errHasHistory(partitions ...string) error {
	return fmt.Errorf("the export would change partitions that have a history of their own, and what has been moved or spent there %w:%s\n%s", ErrWouldDouble, listOf(partitions), mergeAdvice)
}

// history is what a partition has been through.
type history byte

const (
	// unused has no key, and no ID but those of refusals.
	unused history = iota
	used
	// claimed has the claim of an import. Once findHistories has returned, that is an import of this input.
	claimed
)

// findHistories stores nothing. It reads the keys before the IDs, so a key that leaves in between shows by the ID of that commit.
func (m *importer) findHistories(ctx context.Context) error {
	partitions := slices.Collect(maps.Keys(m.repeats.greatest))
	if len(partitions) == 0 {
		return nil
	}
	found, only := make([]history, len(partitions)), ""
	if len(partitions) == 1 {
		only = partitions[0]
	}
	slices.Sort(partitions)
	err := parallel.Do(ctx, len(partitions), callsAtOnce, func(ctx context.Context, i int) error {
		keys, err := m.client.CountUpTo(ctx, partitions[i], catena.Range{}, 1)
		if keys > 0 {
			found[i] = used
		}
		return err
	})
	for _, wanted := range []engine.Selection{
		{KeysOnly: true, OnlyNamed: true, Remnants: true, Traces: true, Partition: []byte(only)},
		{Exported: true, OnlyExpiring: true, Of: []byte(only)},
	} {
		if err == nil && (wanted.OnlyNamed || slices.Contains(found, unused)) {
			err = m.eachID(ctx, only, wanted, func(id *record.Row) {
				if i, has := slices.BinarySearch(partitions, string(id.Partition)); has {
					found[i] = max(found[i], historyBy(id))
				}
			})
		}
	}
	if err != nil {
		return err
	}
	err = parallel.Do(ctx, len(partitions), callsAtOnce, func(ctx context.Context, i int) error {
		if found[i] != claimed {
			return nil
		}
		err := m.claim(ctx, partitions[i])
		if errors.Is(err, ErrWouldDouble) {
			found[i], err = used, nil
		}
		return err
	})
	for i, partition := range partitions {
		m.histories[partition] = found[i]
	}
	return err
}

func historyBy(id *record.Row) history {
	switch verdict := id.Value.Bytes; {
	case string(id.Name) == claimName:
		return claimed
	case !id.IsFence() && record.WellFormed(verdict) && wire.Status(record.OutcomeIn(verdict)[0]) == wire.Refused:
		return unused
	}
	return used
}

// eachID visits the wanted IDs as of one instant. It leaves the other shards alone if only is a partition.
func (m *importer) eachID(ctx context.Context, only string, wanted engine.Selection, visit func(*record.Row)) error {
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
		take := func(id *record.Row, _ []byte) error { visit(id); return nil }
		for _, part := range cut.Parts {
			if err := part.Scan(ctx, wanted, func(block []byte) error { return format.Records(block, take) }); err != nil {
				return err
			}
		}
		return nil
	})
}

// checkUsed refuses an export unless the partitions with a history have all its keys already, and no others if it fills a new one. They get none.
func (m *importer) checkUsed(ctx context.Context) error {
	if !slices.Contains(slices.Collect(maps.Values(m.histories)), used) {
		return nil
	}
	var (
		mu      sync.Mutex
		changed = map[string]string{}
		// shared counts the keys that a partition and the export both have.
		shared = map[string]int{}
	)
	_, _, err := m.eachBatch(ctx, "compared", func(ctx context.Context, b *batch) error {
		if m.histories[b.partition] != used {
			return nil
		}
		missing, other, err := compare(ctx, m.client, b.partition, b.rows)
		mu.Lock()
		defer mu.Unlock()
		shared[b.partition] += len(b.rows) - len(missing)
		for _, r := range other {
			if hasExpired(r) {
				m.spared.Add(1)
			} else {
				changed[b.partition] = fmt.Sprintf("the partition %.64q, which has another value for the key %.64q", b.partition, r.key)
			}
		}
		if missing = slices.DeleteFunc(missing, hasExpired); len(missing) > 0 {
			changed[b.partition] = fmt.Sprintf("the partition %.64q, which lacks the key %.64q", b.partition, missing[0].key)
		}
		return err
	})
	if err == nil && len(changed) == 0 && slices.Contains(slices.Collect(maps.Values(m.histories)), unused) {
		// A key that only the cluster has may be among those that the export brings to a new partition.
		partitions := slices.Collect(maps.Keys(shared))
		err = parallel.Do(ctx, len(partitions), callsAtOnce, func(ctx context.Context, i int) error {
			name := partitions[i]
			keys, err := m.client.CountUpTo(ctx, name, catena.Range{}, shared[name]+1)
			if keys > shared[name] {
				mu.Lock()
				defer mu.Unlock()
				changed[name] = fmt.Sprintf("the partition %.64q, which has a key that the export lacks", name)
			}
			return err
		})
	}
	if err != nil || len(changed) == 0 {
		return err
	}
	return errHasHistory(slices.Collect(maps.Values(changed))...)
}
