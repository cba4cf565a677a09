package format

import (
	"cmp"
	"fmt"

	"example.com/catena/internal/backup/retry"
	"example.com/catena/internal/base/protocol/cluster"
)

// ClosedError says that a standby of the archive has been promoted.
type ClosedError struct {
	archive *Archive
	// last is an entry that has heirs.
	last *Entry
}

func (e ClosedError) Error() string {
	return fmt.Sprintf("the archive %v is closed, since its standby %s has been promoted", e.archive.Target, e.Promotion().Heir())
}

// Archive returns the archive's ID.
func (e ClosedError) Archive() string { return e.archive.ID }

// Promotion returns the latest. An entry of release 0.7.0 names only its standby.
func (e ClosedError) Promotion() cluster.Promotion {
	return cmp.Or(e.last.Promotion, cluster.Promotion(e.last.Heirs[len(e.last.Heirs)-1].Cluster))
}

// CheckOpen is for a command that would write after an entry.
func (a *Archive) CheckOpen(e *Entry) error {
	if len(e.Heirs) == 0 {
		return nil
	}
	return retry.Final(ClosedError{a, e})
}
