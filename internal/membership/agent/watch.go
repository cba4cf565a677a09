package agent

import (
	"cmp"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
)

// Silence returns how long a neighbour may be silent before the leader wants to know, or zero until one has said.
func (a *Agent) Silence() time.Duration { return time.Duration(a.silence.Load()) }

// InContact reports whether the node has a stream to a member that leads.
func (a *Agent) InContact() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.leader != nil
}

// Unheard reports whether the node's heartbeats reach no leader, as far as it can tell, and if so what ails it.
func (a *Agent) Unheard() (bool, cluster.Trouble) {
	a.mu.Lock()
	unheard, disk := a.leader == nil || a.leader.unheard.Load(), a.disk.state()
	a.mu.Unlock()
	if !unheard {
		return false, cluster.Trouble{}
	}
	h := a.options.Health()
	return true, h.Trouble(disk)
}

// Refusal returns why the service has turned the node away, or nothing. Such a
// node gets no new maps, so its own may go on showing it as up.
func (a *Agent) Refusal() string {
	a.mu.Lock()
	defer a.mu.Unlock()
	return cmp.Or(a.strangersLocked(), a.incompatibleLocked(), a.refusal)
}

// incompatibleLocked names both releases if the node has no leader, and a member speaks another protocol.
func (a *Agent) incompatibleLocked() (reason string) {
	if a.leader == nil {
		for _, l := range a.links {
			reason = max(reason, l.incompatible)
		}
	}
	return reason
}

// Troubles counts the replicas whose last report was of damage, and of an alarm.
func (a *Agent) Troubles() (damaged, alarmed int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, r := range a.reports {
		if r.Damaged {
			damaged++
		}
		if r.Alarm != "" {
			alarmed++
		}
	}
	return damaged, alarmed
}
