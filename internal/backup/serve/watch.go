package serve

import (
	"context"
	"fmt"
	"maps"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"example.com/catena/internal/admin/monitor"
	"example.com/catena/internal/base/net/transport"
)

// auditEvery is how often a call that a command repeats without end is logged.
const auditEvery = time.Minute

// watch is what people learn of a node's part in backups.
type watch struct {
	// These are the latest times, in milliseconds, that commands have told this run of the node.
	backedUp, archived, harmed, replayed atomic.Int64
	archives                             archiveWatch

	mu      sync.Mutex
	audited map[string]time.Time
}

func (w *watch) noteTime(latest *atomic.Int64, at int64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	latest.Store(max(latest.Load(), at))
}

// Collect gives zero for a time that the node has not heard.
func (w *watch) Collect(s monitor.Scrape) {
	gauge := func(name, help string, at *atomic.Int64) { s.Gauge(name, help, float64(at.Load())/1000) }
	gauge("backup_timestamp_seconds", "The time of the last full backup that was finished.", &w.backedUp)
	gauge("archive_timestamp_seconds", "The latest time to which the cluster's archive can be restored.", &w.archived)
	gauge("archive_damage_timestamp_seconds", "When the cluster's archive was last found damaged, or got a gap.", &w.harmed)
	gauge("standby_timestamp_seconds", "The latest time up to which a shard that the node leads has replayed an archive.", &w.replayed)
	w.archives.collect(s)
}

// auditRarely logs a call unless the same caller has made the same one lately.
func (w *watch) auditRarely(ctx context.Context, call string, details ...any) {
	caller := transport.CallerOf(ctx)
	host, _, _ := net.SplitHostPort(caller.From)
	key := fmt.Sprint(caller.Name, host, call, details)
	w.mu.Lock()
	defer w.mu.Unlock()
	if time.Since(w.audited[key]) < auditEvery {
		transport.Audited(ctx)
		return
	}
	maps.DeleteFunc(w.audited, func(_ string, at time.Time) bool { return time.Since(at) >= auditEvery })
	w.audited[key] = time.Now()
	transport.Audit(ctx, call, details...)
}
