package torture

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"strings"
	"time"

	"example.com/catena/internal/base/text/bytesize"
)

const restartAfter = 500 * time.Millisecond

// supervised is what the supervisor knows of a process.
type supervised struct {
	// held says that the script wants the process down.
	held bool
	// mayStop says that its disk gives it a reason to stop itself.
	mayStop    bool
	stoppedAt  time.Time
	peakMemory bytesize.Size
}

// supervise restarts processes that stopped themselves.
// A stop is a violation unless the disk explains it, and a panic always is.
func (r *rig) supervise() {
	for _, p := range r.cluster.All() {
		var crash error
		var excused bool
		r.about(p, func(s *supervised) {
			switch {
			case s.held || p.Running():
				s.stoppedAt = time.Time{}
			case s.stoppedAt.IsZero():
				s.stoppedAt, crash, excused = time.Now(), p.Crashed(), s.mayStop
			case time.Since(s.stoppedAt) > restartAfter:
				s.stoppedAt, crash = time.Time{}, p.Start()
			}
		})
		// Go ends a panic with status 2.
		if crash != nil && excused && strings.Contains(crash.Error(), "(exit status 1)") {
			r.say("%s stopped itself: %s", p.Name, p.LogTail(1))
		} else {
			r.violation(crash)
		}
	}
}

func (r *rig) about(p *process, f func(*supervised)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	f(r.supervised[p])
}

// countCopies checks that no chain takes writes on fewer disks than the cluster allows.
func (r *rig) countCopies(ctx context.Context) {
	status, err := r.cluster.Status(ctx)
	if err != nil {
		return
	}
	for _, shard := range status.Shards {
		if !shard.Open {
			continue
		}
		r.mu.Lock()
		shorter := len(shard.Members) < r.fewestCopies
		r.fewestCopies = min(r.fewestCopies, len(shard.Members))
		r.mu.Unlock()
		if shorter && len(shard.Members) < r.MinCopies {
			r.violation(fmt.Errorf("shard %d is open below min-copies: %+v", shard.ID, shard))
		}
	}
}

// chainsKeptTheirLength is for a script in which f+1 nodes were alive all along.
func (r *rig) chainsKeptTheirLength() {
	r.mu.Lock()
	fewest := r.fewestCopies
	r.mu.Unlock()
	r.none("copy missing from an open chain", r.Replicas-fewest)
}

// What nodes log when they copy a database.
const (
	snapshotBegun     = "copying a snapshot"
	snapshotInstalled = "snapshot installed"
)

// logged returns the lines of the processes' logs that contain text.
func (r *rig) logged(text string, processes ...*process) (lines []string) {
	for _, p := range processes {
		log, err := os.ReadFile(p.Log)
		r.must(err)
		for line := range bytes.Lines(log) {
			if bytes.Contains(line, []byte(text)) {
				lines = append(lines, string(line))
			}
		}
	}
	return lines
}
