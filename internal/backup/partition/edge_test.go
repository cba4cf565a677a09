package partition

import (
	"testing"
	"time"

	"example.com/catena/internal/backup/control"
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
