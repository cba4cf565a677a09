package store

// checkLevel0 refuses what release 0.5.0 would, so that no call's fate depends on which node takes it, or changes after a step back.
func (r *request) checkLevel0() error { return r.CheckLevel0(r.ops) }
