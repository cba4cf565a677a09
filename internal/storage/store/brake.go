package store

import "time"

// MaySave is as packs.Shared.MaySave.
func (e *engineEnv) MaySave(now time.Time, taken int) bool {
	return e.large.collectors.MaySave(now, taken)
}
