package format

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"example.com/catena/internal/backup/retry"
	"example.com/catena/internal/backup/target"
	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
)

// Proof follows a reader through an archive, and shows that its result is a state of the cluster: the entries are
// one chain, and no key is left with a value whose bytes the feed had dropped. The zero value has seen nothing.
//
// An entry's blurs say only where such values are. That each is replaced in time is never taken on trust.
type Proof struct {
	// last is the hash of the last entry.
	last uint64
	// absent has, by partition and key, the time of each write that lacks its bytes and has not been replaced.
	absent map[string]map[string]int64
}

// TakeEntry needs the entries in their order.
func (p *Proof) TakeEntry(a *Archive, e *Entry) error {
	if p.last != 0 && e.Follows != p.last {
		return retry.Final(fmt.Errorf("%s does not follow the entry before it", target.Path(a.Target, EntryFile(e.Number))))
	}
	p.last = e.Hash
	return nil
}

// TakeRecord needs those that belong to the result, in each partition's order.
func (p *Proof) TakeRecord(r *changes.Record) {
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

// CheckValues names the earliest write that the result would lack.
func (p *Proof) CheckValues() error {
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
	return retry.Final(fmt.Errorf("the archive lacks %d large values that the change feed had dropped, such as that of %q in %q; no time up to %s needs them, nor one after the next full backup",
		count, key, partition, LastInstant(earliest)))

}

// Period is the records that lead from a whole state to a later one.
type Period struct {
	From, Before int64
	// Floors has the versions up to which the backup has each range's records.
	Floors []Floor
}

// UpTo is the period from the backup to a time.
func (b Base) UpTo(before int64) Period {
	s := Period{Before: before}
	for _, file := range b.Manifest.Shards {
		for _, hashes := range file.Ranges {
			s.Floors = append(s.Floors, Floor{hashes, file.Version})
		}
	}
	return s
}

// Has reports whether a record is within the period's times, and under none of its floors.
func (s Period) Has(r *changes.Record) bool {
	h := cluster.HashOfBytes(r.Partition)
	return s.From <= r.Time && r.Time < s.Before && !slices.ContainsFunc(s.Floors, func(f Floor) bool { return f.Has(h) && r.Version <= f.Version })
}

// SectionsOf returns those that may have some of the records.
func (s Period) SectionsOf(e *Entry) []Section {
	return slices.DeleteFunc(slices.Clone(e.Sections), func(part Section) bool { return part.Latest < s.From || part.Earliest >= s.Before })
}

// ReadValues reads an entry's records only if they can bear on the proof.
func (p *Proof) ReadValues(ctx context.Context, a *Archive, s Period, e *Entry) error {
	if len(p.absent) == 0 && !e.isBlurred() {
		return nil
	}
	return a.EachSection(ctx, s.SectionsOf(e), func(content []byte) error {
		return EachRecord(content, func(r *changes.Record) error {
			if s.Has(r) {
				p.TakeRecord(r)
			}
			return nil
		})
	})
}

// Prove fails unless the entries after one and up to another lead to a whole state at the end of the period.
func (a *Archive) Prove(ctx context.Context, after, last uint64, s Period) error {
	var p Proof
	if err := a.EachEntry(ctx, after, last, func(e *Entry) error { return p.ReadValues(ctx, a, s, e) }); err != nil {
		return err
	}
	return p.CheckValues()
}

// Floor is the version up to which a backup already has the records of a range.
type Floor struct {
	cluster.HashRange
	Version wire.Version
}
