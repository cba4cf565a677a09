package torture

// The loss of all power on Kestrel's shape, whose saves take a path of their own to the disk.

import (
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"strings"
	"time"

	"example.com/catena/internal/base/text/bytesize"
	"example.com/catena/internal/cli/launch"
)

// powerLossOnKestrel also has a trial with one replica, where no other disk can cover for a missing sync.
func powerLossOnKestrel(o *Options) []trial {
	var trials []trial
	for _, replicas := range []int{3, 1} {
		trials = append(trials, trial{
			name: fmt.Sprint("kestrel-", replicas, "-replicas"), kestrel: true, volatile: true,
			Settings: launch.Settings{Replicas: replicas, Shards: sized(o, 16, 5)}, memory: 256 * bytesize.MiB,
			realms: sized(o, 150, 40), players: sized(o, 100, 20), rate: sized(o, 10_000.0, shortRate), script: losePowerOften,
		})
	}
	return trials
}

// losePowerOften cuts the power under load, and again while the cluster recovers.
// The waits differ, so that the cuts meet flushes and collections at different steps.
func losePowerOften(r *rig) {
	all, withDrafts := r.cluster.All(), 0
	countDrafts := func() {
		drafts := 0
		for _, p := range r.cluster.Nodes() {
			eachFile(filepath.Join(p.Dir, logFolder), func(path string, _ int64) {
				if filepath.Ext(path) == ".draft" {
					drafts++
				}
			})
		}
		withDrafts += min(drafts, 1)
	}
	for range sized(r.options, 3, 1) {
		for _, way := range []struct {
			label string
			tear  bool
			then  func()
		}{
			{"power loss", false, countDrafts},
			{"power loss, torn writes", true, countDrafts},
			{"power loss, and another during the recovery", true, func() {
				r.restore(all...)
				r.awaitListening(r.cluster.Nodes()...)
				r.sleep(r.between(0, time.Second))
				r.powerOff(true, all...)
			}},
		} {
			r.sleep(r.between(0, sized(r.options, 5*time.Second, 500*time.Millisecond)))
			r.blackout(way.label, way.tear, way.then)
		}
	}

	// A rebuild would hide from the clients that a node had lost what it had synced.
	if found := r.logged("is damaged", r.cluster.Nodes()...); len(found) > 0 {
		r.violation(fmt.Errorf("a loss of power left damage: %s", strings.Join(found, "")))
	}
	undone := len(r.logged(powerWent, all...)) - len(r.logged(powerWent+"0 unsynced", all...))
	r.say("%d times a node lost unsynced writes", undone)
	if undone == 0 || withDrafts == 0 {
		r.must(errors.New("no loss of power met both unsynced writes and saves in drafts, so the scenario did not test one"))
	}
}

// powerWent is what a node logs, before the number of writes that it loses.
const powerWent = "power off: undid "

// awaitListening waits until the processes accept connections, by when they also heed their switches.
func (r *rig) awaitListening(processes ...*process) {
	for _, p := range processes {
		r.until(p.Name+" listens", func() bool {
			conn, err := net.Dial("tcp", p.Address)
			return err == nil && conn.Close() == nil
		})
	}
}
