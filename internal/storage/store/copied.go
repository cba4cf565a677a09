package store

import (
	"bytes"
	"cmp"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/ids"
	"example.com/catena/internal/storage/store/record"
)

// adoptFence is for a value that record.IsTimedFence. row is the one that has its name.
func (x *callExecution) adoptFence(r *request, row *wire.Value) error {
	lost, traced, copied := record.TimesOfFence(r.Verdict)
	// A marker for all IDs up to a later time would turn away every new call until then.
	if latest := x.shardTime() + ids.MostAhead; lost > latest || copied > latest+1 && bytes.Equal(r.Name, record.MarkerName(r.Partition, nil)) {
		return record.ErrAhead
	}
	if err := x.checkWritable(r); err != nil && (!x.servesCheck(r) || x.now.Shortage.State == cluster.DiskExhausted) {
		return err
	}
	x.leaveBehind(lost)
	x.inheritLoss(lost)
	if now := x.shardTime() + 1; r.Began == 0 && traced != 0 {
		x.raiseGaps(record.Gaps{Came: now, Lacks: now})
	} else if r.Began == 0 && copied != 0 {
		x.raiseGaps(record.Gaps{Came: now})
	}
	if present := cmp.Or(record.TimesOfFence(row)); (row.Bytes == nil || present != 0) && (present < traced || record.BarsMore(r.Verdict, row)) {
		x.log(&record.NamedID{Partition: r.Partition, Name: r.Name, Verdict: record.ForWindow(*r.Verdict, x.now.Window)})
	}
	return nil
}

// markerNames returns the rows that may stand in for a request's ID. Most calls have none to read.
func (r *request) markerNames(m *record.Meta) [][]byte {
	if len(r.Name) > 0 || ids.TimeOf(r.Expiring[:]) >= m.Copied {
		return nil
	}
	return [][]byte{record.MarkerName(r.Partition, r.Expiring[:]), record.MarkerName(r.Partition, nil)}
}

func (v *view) wantMarker(r *request) {
	for _, name := range r.markerNames(&v.shard.overlay.Meta) {
		v.want(record.SpaceNamed, name, true)
	}
}

// hasMarker is for a request whose ID has no applied outcome. A refusal counts unless the commit may have applied in the source.
func (x *callExecution) hasMarker(r *request, refused bool) (bool, error) {
	for _, name := range r.markerNames(&x.overlay.Meta) {
		row, err := x.view.namedRow(name)
		if err != nil {
			return false, err
		}
		if kind, _ := record.MarkerParts(&row); ids.TimeOf(r.Expiring[:]) < record.CopiedIn(&row) && (!refused || kind == record.MayHaveApplied) {
			return true, nil
		}
	}
	return false, nil
}

// passMarker goes with the end of a row, and covers tombstones too. The ID would outlast
// either where the window's edge stands still, as in an idle shard, or where the window is longer.
func (x *callExecution) passMarker(row *wire.Value) {
	if at, _ := record.TimeOfTombstone(row); record.IsTombstone(row) {
		x.raiseEdge(at + 1)
	}
}

func (x *execution) raiseEdge(to ids.Millis) {
	if horizon := x.overlay.Meta.Horizon; horizon.Edge < to {
		horizon.Edge = to
		x.logAs(&record.SetHorizon{Horizon: horizon}, 0)
	}
}

// mayBeUndone spares most replays a read. A restore that leaves tombstones moves the earliest call past the time of every ID that has run.
func (r *request) mayBeUndone(m *record.Meta, verdict []byte) bool {
	return len(r.Name) == 0 && ids.TimeOf(r.Expiring[:]) < m.Earliest && record.Undoable(verdict)
}

// hasTombstone is for a request whose commit mayBeUndone.
func (x *callExecution) hasTombstone(r *request) (bool, error) {
	row, err := x.view.namedRow(record.TombstoneName(r.Partition, r.Expiring[:]))
	return record.IsTombstone(&row), err
}
