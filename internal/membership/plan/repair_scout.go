package plan

// awaitsChecks reports whether s should wait for checks that are under way. In a large cluster some always are, so the wait is bounded.
func (p *Planner) awaitsChecks(s *shard, checking bool) bool {
	if !checking || s.checkingSince == 0 {
		s.checkingSince = 0
		if checking {
			s.checkingSince = p.now
		}
	}
	return checking && p.until(s, s.checkingSince+2*p.patience()+p.detector.Leeway())
}
