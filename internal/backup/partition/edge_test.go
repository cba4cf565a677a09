package partition

import (
	"errors"
	"testing"
	"time"

	"example.com/catena/internal/backup/control"
	"example.com/catena/internal/backup/scripted"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/storage/store/ids"
)

func TestACopyTakesNoEdgeFromFarAhead(t *testing.T) {
	for ahead, refused := range map[time.Duration]bool{0: false, 24 * time.Hour: true} {
		r := &replacement{door: door{Cluster: new(control.Cluster)}, rewinder: &rewinder{edge: ids.Millis(time.Now().Add(ahead).UnixMilli())}}
		r.ids.ofCopy = true
		if err := r.checkEdge(t.Context()); err != nil != refused {
			t.Errorf("an edge that is %v ahead gives %v", ahead, err)
		}
	}
}

func TestAPartitionIsNotReplacedFromAnotherClustersArchive(t *testing.T) {
	a := scripted.Archive(t)
	a.ArchiveInfo.Cluster = "other"
	own := &control.Cluster{ID: "own", Network: new(transport.Network)}
	if _, err := RestorePartition(t.Context(), own, a.Options, a, Rewind{Partition: "realm"}); !errors.Is(err, errNotOwnArchive) {
		t.Errorf("it gives %v", err)
	}
}
