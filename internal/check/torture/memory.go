package torture

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"github.com/prometheus/procfs"

	"example.com/catena/internal/admin/monitor"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/text/bytesize"
)

// profileTimeout bounds the wait for a node that may be frozen or cut off.
const profileTimeout = 2 * time.Second

// sampleMemory notes a node's peak. When that is over the budget, it says so at once and keeps a heap
// profile, since the end of a long run is too late to ask why. It does so again for each further eighth.
func (r *rig) sampleMemory(p *process) {
	peak := peakMemory(p.PID())
	var before bytesize.Size
	r.about(p, func(s *supervised) { before, s.peakMemory = s.peakMemory, max(peak, s.peakMemory) })
	if step := r.memory / 8; peak <= r.memory || before > r.memory && peak/step <= before/step {
		return
	}
	path := filepath.Join(r.dir, fmt.Sprintf("%s-%dMiB.pprof", p.Name, peak/bytesize.MiB))
	if err := saveHeapProfile(r.ctx, r.network(), p.Address, path); err != nil {
		path = "none: " + err.Error()
	}
	r.say("%s has reached %d MiB; heap profile: %s", p.Name, peak/bytesize.MiB, path)
}

// peakMemory returns the most resident memory that a process has had, or zero if it is gone.
func peakMemory(pid int) bytesize.Size {
	proc, err := procfs.NewProc(pid)
	if err != nil {
		return 0
	}
	status, _ := proc.NewStatus()
	return bytesize.Size(status.VmHWM)
}

func saveHeapProfile(ctx context.Context, network *transport.Network, address, path string) error {
	ctx, cancel := context.WithTimeout(ctx, profileTimeout)
	defer cancel()
	client := network.HTTPClient()
	defer client.CloseIdleConnections()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, network.URL(address, monitor.ProfilePath+"heap"), nil)
	if err != nil {
		return err
	}
	body, err := transport.Fetch(client, request)
	if err != nil {
		return err
	}
	defer body.Close()
	profile, err := io.ReadAll(body)
	if err != nil {
		return err
	}
	return os.WriteFile(path, profile, 0o600)
}

// checkMemory holds every node to its budget, over all its runs.
func (r *rig) checkMemory() {
	var most bytesize.Size
	for _, p := range r.cluster.Nodes() {
		var peak bytesize.Size
		r.about(p, func(s *supervised) { peak = s.peakMemory })
		if most = max(most, peak); peak > r.memory {
			r.violation(fmt.Errorf("%s had %d MiB resident, over its budget of %v", p.Name, peak/bytesize.MiB, r.memory))
		}
	}
	r.say("memory: a node had at most %d MiB of %v", most/bytesize.MiB, r.memory)
}
