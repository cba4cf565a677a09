package bulk

import (
	"net/http"
	"net/http/httptest"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/catena/internal/base/memory/ledger"
	"example.com/catena/internal/base/protocol/cluster"
)

// pausedJoiner takes nothing until it is cut off.
type pausedJoiner struct {
	http.ResponseWriter
	cut, ended chan struct{}
}

func (j pausedJoiner) Write([]byte) (int, error) {
	select {
	case <-j.cut:
	case <-j.ended:
	}
	return 0, os.ErrDeadlineExceeded
}

func (j pausedJoiner) SetWriteDeadline(time.Time) error {
	close(j.cut)
	return nil
}

func TestBatchesKeepToTheSourcesMemoryAndPausedJoinersGiveItUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const joiners, size = 40, 1 << 20
		var read atomic.Int64
		memory, ended := ledger.New(size), make(chan struct{})
		defer close(ended)
		s := NewServer(func(cluster.ShardID, cluster.Span) ([]cluster.Entry, error) {
			read.Add(1)
			return []cluster.Entry{{Payload: make([]byte, size)}}, nil
		}, nil, func() *cluster.Disk { return new(cluster.Disk) }, memory, 1<<40)
		fetch := func(w http.ResponseWriter) {
			r := httptest.NewRequest(http.MethodGet, entriesPath+"?shard=0&first=1&last=1", nil)
			r.Header.Set(levelHeader, "255")
			s.serveEntries(w, r)
		}
		var fetches sync.WaitGroup
		t.Cleanup(fetches.Wait)
		for range joiners {
			fetches.Go(func() { fetch(pausedJoiner{httptest.NewRecorder(), make(chan struct{}), ended}) })
			synctest.Wait()
		}
		if held := read.Load(); held > joiners/4 {
			t.Fatalf("the source holds %d batches of a floor each", held)
		}
		sound := httptest.NewRecorder()
		if fetch(sound); sound.Body.Len() < size {
			t.Fatalf("a sound joiner got %d bytes", sound.Body.Len())
		}
	})
}
