package format

import (
	"fmt"

	"example.com/catena/internal/backup/retry"
)

// ClosedError says that a standby of the archive has been promoted.
type ClosedError struct {
	archive *Archive
	// Last is an entry that has heirs.
	Last *Entry
}

func (e ClosedError) Error() string {
	return fmt.Sprintf("the archive %v is closed, since its standby %s has been promoted", e.archive.Target, e.Last.Heirs[len(e.Last.Heirs)-1].Cluster)
}

// CheckOpen is for a command that would write after an entry.
func (a *Archive) CheckOpen(e *Entry) error {
	if len(e.Heirs) == 0 {
		return nil
	}
	return retry.Final(ClosedError{a, e})
}
