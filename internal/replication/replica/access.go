package replica

import "example.com/catena/internal/base/cluster"

// report passes the chain's report on, with the shard's access.
func (r *replica) report(report cluster.Report) {
	report.Access, report.Switch = r.access(), r.lastSwitch()
	r.meter.reported = report
	r.set.Report(report)
}

// reportAccess repeats the chain's last report if the shard's access has changed, so that a status can show it.
func (r *replica) reportAccess() {
	if last := r.meter.reported; last.Epoch > 0 && !last.Erased && (last.Access != r.access() || last.Switch != r.lastSwitch()) {
		r.report(last)
	}
}

func (r *replica) access() cluster.Access {
	settings := r.set.settings.Load()
	if r.store == nil || settings == nil {
		return cluster.Unrestricted
	}
	origin := r.store.Origin()
	return origin.Access(settings.AwaitRestore)
}

func (r *replica) lastSwitch() cluster.Switch {
	if r.store == nil {
		return ""
	}
	switch origin := r.store.Origin(); {
	case origin.Frozen:
		return cluster.SwitchedToFrozen
	case origin.Switches > 0:
		return cluster.SwitchedToThawed
	}
	return ""
}
