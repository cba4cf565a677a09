package backup

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"example.com/catena/internal/backup/target"
	"example.com/catena/internal/base/changes"
	"example.com/catena/internal/base/cluster"
)

// proof follows a reader through an archive, and shows that its result is a state of the cluster: the entries are
// one chain, and no key is left with a value whose bytes the feed had dropped. The zero value has seen nothing.
//
// An entry's blurs say only where such values are. That each is replaced in time is never taken on trust.
type proof struct {
	// last is the hash of the last entry.
	last uint64
	// absent has, by partition and key, the time of each write that lacks its bytes and has not been replaced.
	absent map[string]map[string]int64
}

// takeEntry needs the entries in their order.
func (p *proof) takeEntry(a *Archive, e *entry) error {
	if p.last != 0 && e.Follows != p.last {
		return finalErr(fmt.Errorf("%s does not follow the entry before it", target.Path(a.Target, entryFile(e.Number))))
	}
	p.last = e.hash
	return nil
}

// takeRecord needs those that belong to the result, in each partition's order.
func (p *proof) takeRecord(r *changes.Record) {
	keys := p.absent[string(r.Partition)]
	for i := range r.Changes {
		switch c := &r.Changes[i]; {
		case c.Space != changes.Keys:
		case c.Prefix:
			maps.DeleteFunc(keys, func(key string, _ int64) bool { return strings.HasPrefix(key, string(c.Key)) })
		case c.Omitted == 0:
			delete(keys, string(c.Key))
		case keys == nil:
			keys = map[string]int64{string(c.Key): r.Time}
		default:
			keys[string(c.Key)] = r.Time
		}
	}
	switch {
	case len(keys) == 0:
		delete(p.absent, string(r.Partition))
	case p.absent == nil:
		p.absent = map[string]map[string]int64{string(r.Partition): keys}
	default:
		p.absent[string(r.Partition)] = keys
	}
}

// checkValues names the earliest write that the result would lack.
func (p *proof) checkValues() error {
	var partition, key string
	count, earliest := 0, int64(changes.Now)
	for in, keys := range p.absent {
		count += len(keys)
		for name, at := range keys {
			if at < earliest {
				partition, key, earliest = in, name, at
			}
		}
	}
	if count == 0 {
		return nil
	}
	return finalErr(fmt.Errorf("the archive lacks %d large values that the change feed had dropped, such as that of %q in %q; no time up to %s needs them, nor one after the next full backup",
		count, key, partition, lastInstant(earliest)))

}

// period is the records that lead from a whole state to a later one.
type period struct {
	from, before int64
	// floors has the versions up to which the backup has each range's records.
	floors []floor
}

// upTo is the period from the backup to a time.
func (b base) upTo(before int64) period {
	s := period{before: before}
	for _, file := range b.manifest.Shards {
		for _, hashes := range file.Ranges {
			s.floors = append(s.floors, floor{hashes, file.Version})
		}
	}
	return s
}

func (s period) has(r *changes.Record) bool {
	h := cluster.HashOfBytes(r.Partition)
	return s.from <= r.Time && r.Time < s.before && !slices.ContainsFunc(s.floors, func(f floor) bool { return f.Has(h) && r.Version <= f.Version })
}

// sectionsOf returns those that may have some of the records.
func (s period) sectionsOf(e *entry) []section {
	return slices.DeleteFunc(slices.Clone(e.Sections), func(part section) bool { return part.Latest < s.from || part.Earliest >= s.before })
}

// readValues reads an entry's records only if they can bear on the proof.
func (p *proof) readValues(ctx context.Context, a *Archive, s period, e *entry) error {
	if len(p.absent) == 0 && !e.isBlurred() {
		return nil
	}
	return a.eachSection(ctx, s.sectionsOf(e), func(content []byte) error {
		return eachRecord(content, func(r *changes.Record) error {
			if s.has(r) {
				p.takeRecord(r)
			}
			return nil
		})
	})
}

// prove fails unless the entries after one and up to another lead to a whole state at the end of the period.
func (a *Archive) prove(ctx context.Context, after, last uint64, s period) error {
	var p proof
	if err := a.eachEntry(ctx, after, last, func(e *entry) error { return p.readValues(ctx, a, s, e) }); err != nil {
		return err
	}
	return p.checkValues()
}
