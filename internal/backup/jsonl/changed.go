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
	"example.com/catena/internal/base/parallel"
)

// An export is a whole state. A key of it that a partition lacks has either never come, or has been moved or spent since,
// and would then exist twice. An import that was interrupted leaves whole batches, and no key that is not in its input.
// So any other partition that lacks a key has a history of its own.

// ErrWouldDouble marks the refusal of an export that does not fit what has happened in the cluster.
var ErrWouldDouble = errors.New("could then exist twice")

const mergeAdvice = "To look at the export, import it into an empty partition. If you mean to merge it, add --merge"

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

// overlaps gathers how much of an export each partition has, from any goroutine.
type overlaps struct {
	mu sync.Mutex
	of map[string]*overlap
}

type overlap struct {
	// present counts the export's keys that the partition has, and lacking is one of the others, or empty.
	present int
	lacking string
	changed bool
	// renamed says that the export is another partition's, so that keys beside its own are no sign of a change.
	renamed bool
}

func (o *overlaps) add(b *batch, missing []row) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.of[b.partition] == nil {
		o.of[b.partition] = &overlap{renamed: b.rows[0].renamed}
	}
	p, present := o.of[b.partition], len(b.rows)-len(missing)
	p.present += present
	if i := slices.IndexFunc(missing, func(r row) bool { return !hasExpired(r) }); i >= 0 && !p.changed {
		p.lacking, p.changed = fmt.Sprintf("%.64q", missing[i].key), present > 0
	}
}

// check comes after all batches have been added.
func (o *overlaps) check(ctx context.Context, client *catena.Client) error {
	partitions := slices.Collect(maps.Keys(o.of))
	err := parallel.Do(ctx, len(partitions), batchesAtOnce, func(ctx context.Context, i int) error {
		p := o.of[partitions[i]]
		if p.lacking == "" || p.changed || p.renamed {
			return nil
		}
		keys, err := client.CountUpTo(ctx, partitions[i], catena.Range{}, p.present+1)
		p.changed = keys > p.present
		return err
	})
	var changed []string
	for name, p := range o.of {
		if p.changed {
			changed = append(changed, fmt.Sprintf("the partition %.64q, which lacks the key %s", name, p.lacking))
		}
	}
	if err != nil || len(changed) == 0 {
		return err
	}
	return fmt.Errorf("the export would add keys to partitions that have changed, and what has been moved or spent there %w:%s\n%s", ErrWouldDouble, listOf(changed), mergeAdvice)
}
