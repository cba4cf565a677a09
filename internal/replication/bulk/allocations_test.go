//go:build !race

// The race detector has sync.Pool drop what it is given, so the connection's records would count.

package bulk

import (
	"bytes"
	"net/http"
	"runtime"
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
)

func TestALargeEntryIsInMemoryOnceAsItArrives(t *testing.T) {
	const size = 8 << 20
	entries := []cluster.Entry{{Position: cluster.Position{Epoch: 1, Seq: 7}, Payload: make([]byte, size)}}
	var answer bytes.Buffer
	_, _ = inPieces(&answer).Write(Batch{Entries: entries}.encode(false))
	c := clientOf(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(answer.Bytes()))
	}))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	got, err := c.Entries(t.Context(), source, 3, cluster.Span{First: 7, Last: 7})
	runtime.ReadMemStats(&after)
	if taken := after.TotalAlloc - before.TotalAlloc; err != nil || !sameEntries(got.Entries, entries) || taken > size*3/2 {
		t.Errorf("%d entries took %d bytes (%v)", len(got.Entries), taken, err)
	}
}
