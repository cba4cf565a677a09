package jsonl

import (
	"bytes"
	"context"
	"fmt"
	"io"

	"github.com/zeebo/xxh3"

	"example.com/catena/internal/storage/store/record"
)

// runs has a hash of the outcome of each named ID that the input's source has applied.
type runs struct {
	outcomes map[keyHash]uint64
	// only is the partition of all those, or empty if they have several.
	only string
}

func isRun(id *record.Row) bool { return !id.IsFence() && record.IsApplied(id.Value.Bytes) }

func (s *runs) note(id *record.Row) {
	if !isRun(id) {
		return
	} else if s.outcomes == nil {
		s.outcomes, s.only = map[keyHash]uint64{}, string(id.Partition)
	} else if s.only != string(id.Partition) {
		s.only = ""
	}
	s.outcomes[hashOf(id.Partition, id.Name)] = xxh3.Hash(id.Value.Bytes)
}

// findSecondRuns refuses an input if the cluster has applied one of its IDs too, in a run of its own.
func (m *importer) findSecondRuns(ctx context.Context) error {
	if m.Merge || len(m.runs.outcomes) == 0 {
		return nil
	}
	// others has the outcomes that the cluster has applied, and has stored in other bytes.
	others := map[keyHash][]byte{}
	err := m.eachID(ctx, m.runs.only, "", func(id *record.Row) {
		name := hashOf(id.Partition, id.Name)
		if outcome, has := m.runs.outcomes[name]; has && isRun(id) && outcome != xxh3.Hash(id.Value.Bytes) {
			others[name] = bytes.Clone(id.Value.Bytes)
		}
	})
	if err != nil || len(others) == 0 {
		return err
	} else if _, err := m.in.Seek(0, io.SeekStart); err != nil {
		return err
	}
	var twice []string
	err = readRows(m.in, m.Into, func(r row) error {
		if own, has := others[hashOf(r.partition, r.id)]; has && r.isID() && !record.IsSameUse(own, r.outcome) {
			twice = append(twice, nameOfID(string(r.partition), r.id))
		}
		return ctx.Err()
	})
	if err != nil || len(twice) == 0 {
		return err
	}
	return fmt.Errorf("this cluster and the export's source have each applied these IDs, and what those have paid %w:%s\n%s", ErrWouldDouble, listOf(twice), mergeAdvice)
}

func nameOfID(partition string, name []byte) string {
	return fmt.Sprintf("the ID %q of partition %q", name, partition)
}
