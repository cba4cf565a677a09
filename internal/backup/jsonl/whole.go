package jsonl

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"time"

	"example.com/catena/internal/backup/control"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/ids"
	"example.com/catena/internal/storage/store/record"
)

// A partition may have no row, and then an export cannot name it. So a whole export ends with
// lines for what holds in any partition, which an import gives to every shard.

// anyPartition is named by what belongs to the whole cluster. Clusters have it stored.
const anyPartition = "-"

// These names set those lines apart from the ones for one partition. They are part of the format.
var (
	wholeLoss     = hashed("a loss in any partition")
	wholeEarliest = hashed("the earliest call in any partition")
	wholeEdge     = hashed("the expired IDs of any partition")
)

func hashed(text string) string { return string(new(sha256.Sum256([]byte(text)))[:]) }

// addWhole names a partition that has a line already, if any has, since `import --partition` takes only files with one.
func (w *lineWriter) addWhole(all record.Carried) {
	partition := []byte(cmp.Or(w.first, anyPartition))
	add := func(name string, value wire.Value) {
		w.addLine(&record.Row{Kind: record.NamedIDRow, Partition: partition, Name: []byte(name), Value: value})
	}
	if all.Edge > ids.Millis(wire.MinDeadline) {
		add(wholeEdge, record.MarkerBefore(partition, all.Edge, w.window).Value)
	}
	if all.Earliest != 0 {
		add(wholeEarliest, record.RemnantValue(ids.Erasure(all.Earliest)))
	}
	if lost := all.LostElsewhere(); lost != 0 {
		add(wholeLoss, record.LossRow(partition, lost).Value)
	}
}

// bounds is what the lines of IDs ask of shards that may get none of them.
type bounds struct {
	whole record.Inherit
	// firstGuest is the least record.GuestTimeIn.
	firstGuest ids.Millis
}

// note reports whether the line is for the shard of its partition. In the import of one partition no line reaches another shard.
func (b *bounds) note(r *record.Row, onePartition bool) (forItsShard bool) {
	lost, _, edge := record.TimesOfFence(&r.Value)
	switch name := string(r.Name); {
	case onePartition && (name == wholeEdge || name == wholeEarliest):
	case !onePartition && name == wholeLoss:
		b.whole.Lost = max(b.whole.Lost, lost)
	case name == wholeEdge:
		b.whole.Edge = max(b.whole.Edge, edge)
	case name == wholeEarliest:
		b.whole.Earliest = max(b.whole.Earliest, record.EarliestIn(&r.Value))
	default:
		b.firstGuest = min(b.firstGuest, record.GuestTimeIn(&r.Value))
		return true
	}
	return false
}

func (b *bounds) isEmpty() bool { return *b == bounds{firstGuest: ids.Never} }

// announce comes before any line is stored.
func (b *bounds) announce(ctx context.Context, c *control.Cluster) error {
	step := b.whole
	if err := step.CheckTimes(record.ClockAt(time.Now())); err != nil {
		return fmt.Errorf("a line for all partitions: %w", err)
	}
	// This machine's clock only spares the check. Every shard gets the edge all the same.
	needsEdge := c.NeedsEdge(step.Edge)
	if needsEdge {
		if err := c.CheckEdge(ctx, step.Edge); err != nil {
			return err
		}
	}
	if err := c.AnnounceGuests(ctx, b.firstGuest); err != nil {
		return err
	}
	err := c.Inherit(ctx, step)
	if step.Edge = 0; err != nil && !needsEdge && c.Newest().Level < release.Level3 {
		err = c.Inherit(ctx, step)
	}
	if err != nil && c.Newest().Level < release.Level3 {
		return fmt.Errorf("%w\nA head of release 0.7.0 takes no line for all partitions. Upgrade the servers first, or export and import one partition at a time", err)
	}
	return err
}
