package restore_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"example.com/catena"
	"example.com/catena/internal/backup/jsonl"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

// rereads calls back each time that its reader starts again.
type rereads struct {
	io.ReadSeeker
	again func()
}

func (r rereads) Seek(offset int64, whence int) (int64, error) {
	r.again()
	return r.ReadSeeker.Seek(offset, whence)
}

func TestImportKeepsWhatAWriterPutsAfterTheComparison(t *testing.T) {
	testcluster.Parallel(t)
	s := start(t, launch.Settings{Nodes: 3, Shards: 1})
	for partition, written := range map[string]int64{"same": 5, "other": 70} {
		passes := 0
		in := rereads{strings.NewReader(`{"key":"a","counter":1}` + "\n" + `{"key":"gold","counter":5}`), func() {
			if passes++; passes == 2 {
				s.commit(catena.NewTxn(partition).SetCounter("gold", written))
			}
		}}
		_, err := jsonl.Import(t.Context(), s.client, in, jsonl.ImportOptions{Into: partition, Progress: io.Discard})
		_, clash := errors.AsType[*jsonl.ClashError](err)
		values := must(s.client.Read(t.Context(), catena.NewQuery(partition).Get("a", "gold"))).Values
		if clash != (written != 5) || values[0].Exists() == clash || values[1].Counter != written {
			t.Errorf("after a writer put %d: %v, and the values %+v", written, err, values)
		}
	}
}

// flaky is a network that loses one write once it is armed, and the connection with it.
type flaky struct {
	*transport.Network
	armed *atomic.Bool
}

func (n flaky) Dial(ctx context.Context, address, path string, header http.Header) (net.Conn, error) {
	conn, err := n.Network.Dial(ctx, address, path, header)
	if err != nil {
		return nil, err
	}
	return flakyConn{conn, n.armed}, nil
}

type flakyConn struct {
	net.Conn
	armed *atomic.Bool
}

func (c flakyConn) Write(p []byte) (int, error) {
	if bytes.Contains(p, []byte("gold")) && c.armed.Swap(false) {
		return len(p), c.Close()
	}
	return c.Conn.Write(p)
}

func TestAnImportSettlesACommitThatIsInDoubtAndConflicts(t *testing.T) {
	testcluster.Parallel(t)
	s, network := start(t, launch.Settings{Nodes: 1, Replicas: 1, Shards: 1}), flaky{new(transport.Network), new(atomic.Bool)}
	s.commit(catena.NewTxn("p").SetCounter("gold", 5))
	client := must(catena.NewClient(s.Address(), &catena.Options{Timeout: patience, Network: network}))
	defer client.Close()
	passes := 0
	in := rereads{strings.NewReader(`{"key":"a","counter":1}` + "\n" + `{"key":"gold","counter":5}`), func() {
		passes++
		network.armed.Store(passes == 2)
	}}
	_, err := jsonl.Import(t.Context(), client, in, jsonl.ImportOptions{Into: "p", Progress: io.Discard})
	if a := must(s.client.Get(t.Context(), "p", "a")); err != nil || a.Counter != 1 || network.armed.Load() {
		t.Errorf("the import gave %v, and stored %+v", err, a)
	}
}
