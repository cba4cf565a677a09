package changes

import (
	"encoding/json"
	"slices"

	"example.com/catena/internal/base/protocol/wire"
)

// Each restore of a partition forks its history. A restore undoes what the present state has and the wanted one lacks,
// so both are followed back, through the earlier restores, until they meet.

// Receipt is what a restore leaves in the feed as it opens the partition, and again once its list is out.
type Receipt struct {
	// Time and Version are those of the restore's lock.
	Time    int64        `json:"time"`
	Version wire.Version `json:"version"`
	// The restored state has the records from Before this time, and the Late ones, whose homes had decided by then.
	// Before is zero if the state is no part of the partition's history: it was emptied, or came from elsewhere.
	Before int64          `json:"before"`
	Late   []wire.Version `json:"late,omitempty"`
	// Unlisted marks the first. Without the second, the next restore lists the same again.
	Unlisted bool `json:"unlisted,omitempty"`
}

// Encode returns what the feed has of it.
func (r Receipt) Encode() []byte {
	encoded, _ := json.Marshal(r) // it has only numbers
	return encoded
}

// IsReceipt reports whether an encoded body has one, in the place of an ID.
func IsReceipt(body []byte) bool { return body[0]&(causeBits|isNamed) == byte(Internal)|isNamed }

// AppendReceipt adds the record's to a list, if it has one.
func (r *Record) AppendReceipt(receipts []Receipt) ([]Receipt, error) {
	if r.Cause != Internal || !r.Named {
		return receipts, nil
	}
	var receipt Receipt
	err := json.Unmarshal(r.ID, &receipt)
	return append(receipts, receipt), err
}

// Stretch is a part of the history with no restore in it. It begins after one, or at a time if that has no version.
type Stretch struct{ From, To Receipt }

// Has reports whether a record of the partition lies in it.
func (s *Stretch) Has(version wire.Version, time int64) bool {
	within := func(r *Receipt) bool { return time < r.Before || slices.Contains(r.Late, version) }
	if s.From.Version != 0 {
		return version > s.From.Version && within(&s.To)
	}
	return !within(&s.From) && within(&s.To)
}

// Fork returns what only the present state has, and only the wanted one, and the time before which they are the same.
func Fork(receipts []Receipt, wanted Receipt) (undone, redone []Stretch, at int64) {
	ends := [2]Receipt{{Before: Now}, wanted}
	var own [2][]Stretch
	for ends[0].Before != ends[1].Before {
		later := 0
		if ends[1].Before > ends[0].Before {
			later = 1
		}
		end, other := ends[later], ends[1-later]
		from := Receipt{Before: other.Before, Late: other.Late}
		for _, r := range receipts {
			if r.Time >= other.Before && r.Time < end.Before && r.Before < end.Before && r.Version > from.Version {
				from = r
			}
		}
		own[later], ends[later] = append(own[later], Stretch{from, end}), from
	}
	return own[0], own[1], ends[0].Before
}

// InForce returns all that the present state has.
func InForce(receipts []Receipt) []Stretch {
	all, _, _ := Fork(receipts, Receipt{})
	return all
}
