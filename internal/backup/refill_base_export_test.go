package backup

import (
	"io"
	"testing"

	"example.com/catena/internal/backup/target"
)

// InterruptRefill stops one of a standby once the backup is loaded, and returns the path of that backup's manifest.
func InterruptRefill(t *testing.T, standby *Cluster, dir string) string {
	a, err := OpenArchive(t.Context(), Options{Parallel: 2, Progress: io.Discard, Target: target.Folder(dir)})
	succeed(t, err)
	r, to, err := standby.beginReplay(t.Context(), a.Options, a)
	succeed(t, err)
	succeed(t, r.takeUp(t.Context(), to))
	succeed(t, r.loadBase(t.Context()))
	return target.Path(r.Target, manifestFile)
}
