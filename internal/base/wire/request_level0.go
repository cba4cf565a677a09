package wire

import "example.com/catena/internal/base/release"

// CheckLevel0 refuses what release 0.5.0 would. ops are those that Parse gives.
func (r *Request) CheckLevel0(ops []Op) error {
	if r.Kind == KindPeek {
		return release.Level0.Allows("a peek at an ID", release.Level1)
	}
	if r.Keep != 0 || r.Kind.EditsID() {
		return release.Level0.Allows("ending or importing a named ID", release.Level1)
	}
	if r.Spans || r.Queued {
		return release.Level0.Allows("a call over several partitions", release.Level1)
	}
	for i := range ops {
		switch code := ops[i].Code; {
		case code == OpGet && r.Kind != KindRead:
			return release.Level0.Allows("a get in a commit", release.Level1)
		case code.SetsDeadline():
			return release.Level0.Allows("a key that expires", release.Level1)
		case code == OpCredit:
			return release.Level0.Allows("a credit", release.Level1)
		case code == OpScanReverse || code == OpCount:
			return release.Level0.Allows("a reverse scan or a count", release.Level1)
		}
	}
	return nil
}
