package record

import (
	"bytes"

	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/cross"
	"example.com/catena/internal/storage/store/ids"
)

// Description is what an entry has, for those who check a log. Its bytes point into the payload.
type Description struct {
	Level release.Level
	// Time is zero at level 0.
	Time    ids.Millis
	Records []RecordDescription
}

// RecordDescription has zero in the fields that a record lacks.
type RecordDescription struct {
	Kind      string
	Version   wire.Version
	Partition []byte
	// Record is nil for a commit.
	Record Record
	// Attempts has that of a hold, a release or a settlement, and those of a decision's guests.
	Attempts []cross.Name
	// Vouchers has those of a decision's guests, and Guests their partitions.
	Vouchers []wire.Version
	Guests   [][]byte
	// Follows is that of a hold.
	Follows bool
	// ID is the row that a commit or the record of a named ID leaves, or deletes.
	ID Row
}

// IsFence reports whether a row among the IDs is no call's outcome, but the store's own means to turn late attempts away.
func (r *Row) IsFence() bool {
	return r.IsRemnant() || r.IsTombstone() || IsTimedFence(&r.Value) || bytes.HasPrefix(r.Value.Bytes, TraceVerdict)
}

// Describe lists a payload.
func Describe(payload []byte) (Description, error) {
	if len(payload) == 0 {
		return Description{}, nil
	}
	var r Reader
	if err := r.Open(payload, new(Meta)); err != nil {
		return Description{}, err
	}
	entry := Description{Level: r.Level, Time: r.Time}
	for r.More() {
		changes, err := r.Next(nil)
		if err != nil {
			return Description{}, err
		}
		record := RecordDescription{Kind: "commit", Version: r.Version, Record: r.Record}
		if len(changes) > 0 {
			record.Partition = changes[0].Key.Partition
		}
		if r.Record != nil {
			record.Kind = Kinds[r.Record.kind()].Name
		}
		if r.Record == nil || r.Record.kind() == kindNamedID {
			if record.ID = (Row{NamedIDRow, record.Partition, changes[0].Key.Name, changes[0].Value}); changes[0].Key.Space != SpaceNamed {
				record.ID.Kind = ExpiringIDRow
			}
		}
		if len(changes) > 0 && IsPending(changes[0].Key.Space) {
			if err := record.describePending(&changes[0]); err != nil {
				return Description{}, err
			}
		}
		entry.Records = append(entry.Records, record)
	}
	return entry, nil
}

func (r *RecordDescription) describePending(c *Change) error {
	var t cross.Table
	if err := ChangePending(&t, c); err != nil {
		return err
	}
	r.Attempts = []cross.Name{cross.Name(c.Key.Name)}
	if holds := t.Holds(); len(holds) > 0 && holds[0].Changes() {
		r.Kind, r.Follows = "hold of a write", holds[0].Follows
	}
	for _, decision := range t.Decisions() {
		r.Kind, r.Attempts = "decision", nil
		for _, g := range decision.Guests {
			r.Attempts, r.Vouchers, r.Guests = append(r.Attempts, g.Name), append(r.Vouchers, g.Voucher), append(r.Guests, g.Partition)
		}
	}
	return nil
}

// PartitionsIn returns the partition of each transaction in an entry's payload, into which they point.
func PartitionsIn(payload []byte) (partitions [][]byte) {
	entry, _ := Describe(payload) // a malformed one has none
	for _, record := range entry.Records {
		if record.Partition != nil {
			partitions = append(partitions, record.Partition)
		}
	}
	return partitions
}
