package catena

import (
	"bytes"
	"errors"
	"sync"
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/wire"
)

// A process's first streams have a goroutine each, and further ones are read by loops that they share.
const clientsOfACrowd = 80

func newCrowd(t *testing.T, f *fakeCluster) (crowd []*Client) {
	for range clientsOfACrowd {
		c := f.client(&Options{Timeout: time.Minute})
		if err := c.Connect(t.Context()); err != nil {
			t.Fatal(err)
		}
		crowd = append(crowd, c)
	}
	return crowd
}

func TestEachOfACrowdKeepsTheValuesThatItHasRead(t *testing.T) {
	f := newFakeCluster(t, 1, 1)
	sizes := []int{1, 3000, wire.Large - 100, wire.Large, 3 * wire.Large}
	valueOf := func(partition []byte) []byte { return bytes.Repeat(partition[:1], sizes[partition[1]-'0']) }
	f.nodes[0].respondWith(func(b []byte, r *wire.Request) []byte {
		return (&wire.Value{Kind: wire.Bytes, Version: 1, Bytes: valueOf(r.Partition)}).Append(applied.Append(b))
	})
	var callers sync.WaitGroup
	for i, c := range newCrowd(t, f) {
		callers.Go(func() {
			kept := map[string][]byte{}
			for n := range 2 * len(sizes) {
				partition := string([]byte{byte('!' + (i+n)%90), byte('0' + n%len(sizes))})
				value, err := c.Get(t.Context(), partition, "k")
				if kept[partition] = value.Bytes; err != nil {
					t.Error(err)
				}
			}
			for partition, got := range kept {
				if !bytes.Equal(got, valueOf([]byte(partition))) {
					t.Errorf("the value of %q, with %d bytes, is not what the node sent", partition, len(got))
				}
			}
		})
	}
	callers.Wait()
}

func TestTheLastOfACrowdSendsAgainAfterAHangUpOrAMalformedFrame(t *testing.T) {
	f := newFakeCluster(t, 1, 1)
	crowd := newCrowd(t, f)
	last, node := crowd[len(crowd)-1], f.nodes[0]
	call := beginCommit(t, last, put("p"))
	_ = node.next().conn.Close()
	_, _ = node.next().conn.Write([]byte{1, 0, 0, 0, 0, 0, 0, 0, 0xff})
	node.next().answer(applied)
	call.expect(Applied)

	call = beginCommit(t, last, put("p"))
	node.next()
	if last.Close(); !errors.Is(call.expect(Unknown).err, ErrClosed) {
		t.Errorf("Close ended a call with %v", call.err)
	}
}
