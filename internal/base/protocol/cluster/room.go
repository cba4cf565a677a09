package cluster

// This file is the one rule for room. A node judges the copies that it has by it, and the
// planner the copies that a node would have, so no plan leads to a state that undoes it.

// Copies sums up the copies on a disk, in bytes.
type Copies struct{ Total, Largest int64 }

// With returns the sum once a copy has grown from one size to another. A new one grows from zero.
func (c Copies) With(from, to int64) Copies { return Copies{c.Total + to - from, max(c.Largest, to)} }

// Copies returns the sum of d.Shards.
func (d *Disk) Copies() (c Copies) {
	for _, size := range d.Shards {
		c = c.With(0, size)
	}
	return c
}

// Merge is what is set aside for a merge: a second copy of the largest shard, up to a limit.
func (d *Disk) Merge(c Copies) int64 { return min(c.Largest, d.MergeLimit) }

// Balance works Room and State out. left is the free space that is not promised
// to anything, and last the state before. State is at most DiskFull.
func (d *Disk) Balance(left int64, last DiskState) {
	copies := d.Copies()
	d.Room = left - d.Merge(copies) - d.Slack
	d.State = d.stateAt(d.Room, copies, last)
}

// stateAt lets a state last until there is some room beyond it, or each merge and restart would end it for a moment.
func (d *Disk) stateAt(room int64, c Copies, last DiskState) DiskState {
	// A disk is low once the node has four fifths of the data that it can have, or others have nearly filled it.
	margin := max((c.Total+room)/5, d.Margin)
	switch {
	case room <= 0 || last >= DiskFull && room <= d.Leeway():
		return DiskFull
	case room < margin || last >= DiskLow && room < margin+margin/16:
		return DiskLow
	}
	return DiskOK
}

// Leeway is the room that a full disk needs before it takes writes again.
func (d *Disk) Leeway() int64 { return d.Slack / 4 }

// Takes reports whether the node would set so many bytes aside for new copies.
func (d *Disk) Takes(bytes int64) bool { return bytes <= d.Claimable }

// KeepsRefusing reports whether a refusal of so many bytes outlasts the attempts. That keeps the node out of the shard's chain.
func (d *Disk) KeepsRefusing(bytes int64) bool { return d.State >= DiskFull && !d.Takes(bytes) }

// Fit says how well further copies would fit on a disk. A higher one is worse.
type Fit int

const (
	// Roomy leaves the disk short of being low. A node sheds copies only once it is full, so no such move is undone by the next.
	Roomy Fit = iota
	// Tight leaves it low.
	Tight
	// Filling can be copied, but leaves the disk full, or too nearly so. Only a repair is worth that.
	Filling
	// NoFit would be refused.
	NoFit
)

// Fit judges the disk as it would be once its copies have grown, and returns the Room that it would then have.
func (d *Disk) Fit(now, then Copies) (Fit, int64) {
	added := then.Total - now.Total
	room := d.Room - added - d.Merge(then) + d.Merge(now)
	switch {
	case d.State >= DiskFull || !d.Takes(added):
		return NoFit, room
	case d.stateAt(room, then, DiskFull) == DiskFull:
		return Filling, room
	case d.stateAt(room, then, d.State) == DiskLow:
		return Tight, room
	}
	return Roomy, room
}
