package transport

import (
	"bytes"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"net"
	"runtime"
	"sync"
	"testing"

	"example.com/catena/internal/base/cluster"
)

// stingy takes a random part of each TryWrite.
type stingy struct {
	io.Writer
	random *rand.Rand
}

func (s stingy) TryWrite(p []byte) int {
	n, _ := s.Write(p[:min(s.random.IntN(2*len(p)), len(p))])
	return n
}

func TestFramesArriveWholeAndInOrderWhoeverWritesThem(t *testing.T) {
	const senders, each = 4, 2000
	from, to := io.Pipe()
	s := NewSender(1 << 30)
	go func() { to.CloseWithError(s.Run(stingy{to, rand.New(rand.NewPCG(1, 2))}, t.Context().Done())) }()
	var sending sync.WaitGroup
	for shard := range cluster.ShardID(senders) {
		sending.Go(func() {
			var out Outbox
			for i := range uint32(each) {
				encode := func(b []byte) []byte { return binary.LittleEndian.AppendUint32(b, i) }
				if shard == 0 {
					s.Send(shard, encode)
				} else if out.Send(s, shard, encode); i%uint32(shard) == 0 {
					out.Flush()
				}
				runtime.Gosched()
			}
			out.Flush()
		})
	}
	var next [senders]uint32
	frames := NewFrameReader(from)
	for range senders * each {
		shard, body, err := frames.Next()
		if err != nil || len(body) != 4 || binary.LittleEndian.Uint32(body) != next[shard] {
			t.Fatalf("got %x and %v for shard %d, want the numbers %v", body, err, shard, next)
		}
		next[shard]++
	}
	sending.Wait()
}

func TestFlushDoesNotWaitForAFullSocket(t *testing.T) {
	var n Network
	l, err := n.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	var near, far net.Conn
	if near, err = n.dial(t.Context(), l.Addr().String()); err == nil {
		far, err = l.Accept()
	}
	if err != nil {
		t.Fatal(err)
	}
	defer near.Close()
	defer far.Close()
	s := NewSender(1 << 20)
	go func() { _ = s.Run(near, t.Context().Done()) }()

	body := func(i int) []byte { return bytes.Repeat([]byte{byte(i)}, 9999) }
	var out Outbox
	sent := 0
	for ; out.Send(s, 0, func(b []byte) []byte { return append(b, body(sent)...) }); sent++ {
		out.Flush()
	}
	frames := NewFrameReader(far)
	for i := range sent {
		if _, got, err := frames.Next(); err != nil || !bytes.Equal(got, body(i)) {
			t.Fatalf("frame %d of %d is wrong: %v", i, sent, err)
		}
	}
}
