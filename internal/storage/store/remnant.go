package store

import (
	"cmp"
	"errors"

	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/ids"
	"example.com/catena/internal/storage/store/record"
)

// remnantNames returns the rows that may have a remnant for the request's name.
func (r *request) remnantNames(m *record.Meta) [][]byte {
	if m.Earliest != 0 && min(r.beganFrom(m.Time), m.Time-ids.RemnantLife) < m.Earliest {
		return [][]byte{record.RemnantName(r.Name), record.Level1RemnantName(r.Partition, r.Name), record.RemnantName(nil)}
	}
	return [][]byte{record.RemnantName(r.Name)}
}

func (x *callExecution) remnantOf(r *request) (m ids.Remnant, _ error) {
	for _, name := range r.remnantNames(&x.overlay.Meta) {
		var row wire.Value
		if err := x.view.get(new(x.view.partition.Key(record.SpaceNamed, name)), true, &row); err != nil {
			return m, err
		}
		m = m.Join(record.RemnantIn(&row))
	}
	return m, nil
}

// fenceID must go with every erasure of a named ID's row. It reads no row, and deletes none.
//
// listed is a time of the shard at which the ID had its outcome, or zero for the present. With one,
// any number of entries leave the shard's time as it is, which each must otherwise raise by a millisecond.
func (x *execution) fenceID(partition, name []byte, listed ids.Millis, forGood bool) {
	passed := min(cmp.Or(listed, ids.Never), max(x.header.Time, ids.Millis(wire.MinDeadline))) + 1
	x.leaveBehind(max(passed, x.shardTime()) + ids.MostAhead)
	m := ids.Erasure(x.overlay.Meta.Earliest)
	if forGood {
		m.Until = ids.Never
	}
	x.log(&record.NamedID{Partition: partition, Name: record.RemnantName(name), Verdict: record.RemnantValue(m)})
}

func (x *callExecution) addRemnant(r *request, m ids.Remnant) {
	if m = m.Join(r.remnant); m != r.remnant {
		x.log(&record.NamedID{Partition: r.Partition, Name: record.RemnantName(r.Name), Verdict: record.RemnantValue(m)})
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
	if m := record.RemnantIn(row).Join(record.RemnantIn(r.Verdict)); m != record.RemnantIn(row) {
		x.log(&record.NamedID{Partition: r.Partition, Name: r.Name, Verdict: record.RemnantValueAt(m, record.LevelOfID(r.Verdict))})
	}
	return nil
}
