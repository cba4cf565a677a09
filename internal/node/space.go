package node

import (
	"context"
	"fmt"
	"time"

	"example.com/catena/internal/admin/monitor"
	"example.com/catena/internal/base/fault/faultfs"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/replication/wal"
	"example.com/catena/internal/storage/space"
	"example.com/catena/internal/storage/spares"
	"example.com/catena/internal/storage/store/engine"
)

// logsInDisk says what part of the disk the log may take, and what part of the free space it aims at.
const logsInDisk = 8

// segmentsInData says what part of its databases' size an idle node keeps in spare segments, for the next load.
const segmentsInData = 8

func (n *node) newAccount(ctx context.Context) *space.Account {
	pool := spares.New(spares.Options{FS: faultfs.Wrap(n.guard, n.Dir), Dir: n.Dir, KindOf: kindOf, Scheduler: n.scheduler})
	return space.New(ctx, space.Options{
		FS: pool.Files(), Dir: n.Dir, IsTable: engine.IsTable, IsFlush: engine.IsFlush, IsCopy: engine.IsCopy, Spares: pool, Fatal: n.fatal, Logger: n.logger,
	})
}

func kindOf(path string) spares.Kind {
	if engine.IsTable(path) {
		return spares.Table
	}
	return wal.KindOf(path)
}

// fitLogToDisk lowers the log's limits, which follow the memory, to what a small disk can bear.
func (n *node) fitLogToDisk() error {
	usage, err := n.space.Usage()
	if err != nil {
		return fmt.Errorf("measure the disk of %q: %w", n.Dir, err)
	}
	b := &n.budget
	b.logCap = min(b.logCap, int64(usage.TotalBytes)/logsInDisk)
	b.flushAfter = min(b.flushAfter, b.logCap/2)
	b.firstSegment = space.PieceSize(int64(usage.TotalBytes))
	return nil
}

// startAccount has everything that depends on the disk's room follow it.
func (n *node) startAccount() error {
	return n.space.Start(space.Books{
		Survey:     n.stores.Survey,
		Unwritten:  func() int64 { return n.replicas.Unapplied() + n.stores.Unflushed() + n.stores.Promised() },
		Unreplayed: n.replicas.Unreplayed,
		Measured:   n.measured,
	})
}

func (n *node) measured(d *cluster.Disk) {
	told := *d
	// Heads hold writes back for a disk that has just filled, which helps only if another node can take its place.
	told.JustFilled = d.JustFilled && n.agent.MayBeReplaced()
	n.replicas.Measured(&told)
	n.agent.ReportDisk(d)
	part, quiet := d.Free/logsInDisk, n.log.Quiet(time.Now())
	// Old entries serve only a member that has been away. A busy log keeps its files anyway, to use them again.
	switch {
	case n.health.lacksPeer.Load():
		n.log.Stretch(part)
	case quiet && n.replicas.AllWhole():
		n.log.Fit(0)
	default:
		n.log.Fit(part)
	}
	// While flushes find no space, Free is zero. That lifts their limit, so that reads do not wait for them.
	n.stores.Fit(part)
	n.stores.SetFull(d.State >= cluster.DiskFull)
	n.space.Spares.Limit(n.spareLimits(d, quiet))
}

func (n *node) spareLimits(d *cluster.Disk, quiet bool) (l spares.Limits) {
	if !quiet {
		l.Busy = n.budget.logCap
	}
	if d.State == cluster.DiskOK {
		l.Most = d.Free / logsInDisk
	}
	for _, size := range d.Shards {
		l.Lasting += size / segmentsInData
	}
	return l
}

func (n *node) logDisk(d *cluster.Disk) {
	facts := []any{"size", d.Size, "free", d.Free, "room", d.Room}
	switch d.State {
	case cluster.DiskOK:
		n.logger.Info("the disk has room again", facts...)
	case cluster.DiskLow:
		n.logger.Warn("the disk is low on room", facts...)
	case cluster.DiskFull:
		n.logger.Warn("the disk is full; this node's chains take no writes but deletes", facts...)
	case cluster.DiskOverfull:
		n.logger.Warn("the disk is full; deletes of single keys wait until merges have freed some space", facts...)
	case cluster.DiskExhausted:
		n.logger.Error("the disk is full and the reserve is nearly used up; this node's chains take no new writes", facts...)
	}
}

func (n *node) collectSpace(s monitor.Scrape) {
	d := n.space.Disk()
	s.Gauge("disk_free_bytes", "Free space on the file system of the data folder.", float64(d.Free))
	s.Gauge("disk_size_bytes", "Size of the file system of the data folder.", float64(d.Size))
	s.Gauge("disk_room_bytes", "How much more data the node can take.", float64(max(d.Room, 0)))
	s.Gauge("background_allowance_bytes", "Bytes a second that background work may take beyond what it needs.", n.scheduler.Allowance())
	s.Flag("disk_low", "Whether the node is low on room, or has none.", d.State >= cluster.DiskLow)
	s.Flag("disk_full", "Whether the node's chains refuse writes for want of room on it.", d.State >= cluster.DiskFull)
}
