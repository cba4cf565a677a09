package store

import (
	"cmp"
	"errors"

	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/ids"
	"example.com/catena/internal/storage/store/record"
)

// remnantNames returns the rows that may have a remnant for the request's name. It has the last only once the first is in memory.
func (v *view) remnantNames(r *request) [][]byte {
	names, m := [][]byte{record.RemnantName(r.Name)}, &v.shard.overlay.Meta
	if m.Earliest != 0 && min(r.beganFrom(m.Time), m.Time-ids.RemnantLife) < m.Earliest {
		names = append(names, record.Level1RemnantName(r.Partition, r.Name), record.RemnantName(nil))
	}
	if row, err := v.namedRow(names[0]); err == nil && row.Bytes != nil && row.Deadline == 0 {
		names = append(names, record.ErasureName(r.Name), record.ErasureName(names[0]))
	}
	return names
}

func (v *view) namedRow(name []byte) (row wire.Value, err error) {
	err = v.get(new(v.partition.Key(record.SpaceNamed, name)), true, &row)
	return row, err
}

// readRemnant leaves the name's in r.
func (x *callExecution) readRemnant(r *request) error {
	r.remnant = ids.Remnant{}
	for _, name := range x.view.remnantNames(r) {
		row, err := x.view.namedRow(name)
		if err != nil {
			return err
		}
		r.remnant = r.remnant.Join(record.RemnantIn(&row))
	}
	return nil
}

// fenceAll returns the remnant that must go with every erasure of a named ID's row.
//
// listed is a time of the shard at which the ID had its outcome, or zero for the present. With one,
// any number of entries leave the shard's time as it is, which each must otherwise raise by a millisecond.
func (x *execution) fenceAll(listed ids.Millis) ids.Remnant {
	passed := min(cmp.Or(listed, ids.Never), max(x.header.Time, ids.Millis(wire.MinDeadline))) + 1
	x.leaveBehind(max(passed, x.shardTime()) + ids.MostAhead)
	return ids.Erasure(x.overlay.Meta.Earliest)
}

func (x *callExecution) addRemnant(r *request, m ids.Remnant) {
	if m = m.Join(r.remnant); m != r.remnant {
		if x.log(record.RemnantRow(r.Partition, r.Name, m)); m.Erased != 0 {
			x.log(record.ErasureRow(r.Partition, r.Name, m.Erased))
		}
	}
}

// adoptRemnant joins another cluster's remnant with the row that has its name.
func (x *callExecution) adoptRemnant(r *request, row *wire.Value) error {
	earliest := record.EarliestIn(r.Verdict)
	if earliest > x.shardTime()+2*ids.MostAhead {
		return errors.New("it was forgotten at a time that is over a minute ahead of this cluster's clocks")
	}
	if err := x.checkWritable(r); err != nil {
		return err
	}
	x.leaveBehind(earliest)
	m := record.RemnantIn(row).Join(record.RemnantIn(r.Verdict))
	if m.Erased != 0 && m.Erased < m.From {
		// One of them is from release 0.7.0, whose only record of an erasure was its From. The name of its ID is not known here.
		x.log(record.ErasureRow(r.Partition, r.Name, m.Erased))
	}
	if m != record.RemnantIn(row) {
		x.log(&record.NamedID{Partition: r.Partition, Name: r.Name, Verdict: record.RemnantValueAt(m, record.LevelOfID(r.Verdict))})
	}
	return nil
}
