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

	"example.com/catena/internal/base/cpu/rounds"
	"example.com/catena/internal/base/memory/buffer"
	"example.com/catena/internal/base/protocol/cluster"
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
	s := NewSenderIn(startRounds(t), rounds.ToSend, 1<<30, nil)
	go func() { to.CloseWithError(s.Run(stingy{to, rand.New(rand.NewPCG(1, 2))}, t.Context().Done())) }()
	var sending sync.WaitGroup
	for shard := range cluster.ShardID(senders) {
		sending.Go(func() {
			for i := range uint32(each) {
				encode := func(b []byte) []byte { return binary.LittleEndian.AppendUint32(b, i) }
				if shard == 0 {
					s.Send(shard, encode)
				} else if s.SendLater(shard, encode); i%uint32(shard) == 0 {
					s.Flush()
				}
				runtime.Gosched()
			}
			s.Flush()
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
	near, far := socketPair(t)
	s := NewSender(1 << 20)
	go func() { _ = s.Run(near, t.Context().Done()) }()

	body := func(i int) []byte { return bytes.Repeat([]byte{byte(i)}, 9999) }
	sent := 0
	for ; s.SendLater(0, func(b []byte) []byte { return append(b, body(sent)...) }); sent++ {
		s.Flush()
	}
	frames := NewFrameReader(far)
	for i := range sent {
		if _, got, err := frames.Next(); err != nil || !bytes.Equal(got, body(i)) {
			t.Fatalf("frame %d of %d is wrong: %v", i, sent, err)
		}
	}
}

func TestLentPartsArriveInTheirPlacesAndOutliveTheirLender(t *testing.T) {
	const count = 200
	from, to := io.Pipe()
	s := NewSenderIn(startRounds(t), rounds.ToSend, 1<<30, nil)
	random := rand.New(rand.NewPCG(3, 4))
	var sent [][]byte
	for i := range count {
		room, in := buffer.New(4 * leastLent)
		var parts [][]byte
		for j := range random.IntN(5) {
			part := append(room, bytes.Repeat([]byte{byte(i + j)}, []int{0, 7, leastLent}[random.IntN(3)])...)
			parts, room = append(parts, part), part[len(part):]
		}
		sent = append(sent, append([]byte{byte(i)}, bytes.Join(parts, nil)...))
		s.SendParts(0, func(b []byte) []byte { return append(b, byte(i)) }, parts, buffer.Retained{in})
		if in.Release(); i == count/10 {
			go func() { to.CloseWithError(s.Run(stingy{to, rand.New(rand.NewPCG(1, 2))}, t.Context().Done())) }()
		}
	}
	frames := NewFrameReader(from)
	for i, want := range sent {
		if _, body, err := frames.Next(); err != nil || !bytes.Equal(body, want) {
			t.Fatalf("frame %d has %d bytes, not the %d that were sent (%v)", i, len(body), len(want), err)
		}
	}
	idle := NewSender(1 << 30)
	idle.SendParts(0, func(b []byte) []byte { return b }, [][]byte{make([]byte, leastLent), {1}}, nil)
	if idle.Discard(); idle.Backlog() != 0 {
		t.Errorf("%d bytes are left after a discard", idle.Backlog())
	}
}

// Each frame is sent when the goroutine that has written the last is about to end.
func TestAStartedSenderWritesEveryFrameToAStreamThatTakesNoneAtOnceAndReportsItsFailure(t *testing.T) {
	s, failed := NewSenderIn(startRounds(t), rounds.ToAnswer, 1<<30, nil), make(chan struct{})
	near, far := net.Pipe()
	s.Start(near, func() { close(failed) })
	frames := NewFrameReader(far)
	for i := range cluster.ShardID(2000) {
		s.Send(i, func(b []byte) []byte { return b })
		if shard, _, err := frames.Next(); shard != i || err != nil {
			t.Fatalf("frame %d came as %d: %v", i, shard, err)
		}
	}
	_ = far.Close()
	s.Send(0, func(b []byte) []byte { return b })
	<-failed
	if s.Close(); s.Backlog() != 0 {
		t.Errorf("a closed sender has %d bytes", s.Backlog())
	}
}
