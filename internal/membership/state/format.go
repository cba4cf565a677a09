package state

import (
	"fmt"

	"example.com/catena/internal/base/protocol/release"
)

// Format is the version of the JSON forms of State and Change that is written. All earlier ones are read.
const Format = 2

// formatAt is that of a change which pins the level, and of all later snapshots. Only its number differs.
func formatAt(pinned release.Level) int { return Format + int(pinned) }

// CheckFormat says why a change or a snapshot of that format cannot be read.
func CheckFormat(what string, format int) error {
	if newest := formatAt(release.Highest); format < 1 || format > newest {
		return fmt.Errorf("membership %s format %d is unknown: this version reads formats 1 to %d", what, format, newest)
	}
	return nil
}
