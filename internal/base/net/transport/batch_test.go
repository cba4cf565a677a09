package transport

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func TestALongBacklogKeepsItsOrderInBatchesThatCanBeReused(t *testing.T) {
	s, random := NewSender(1<<30), rand.New(rand.NewPCG(1, 2))
	var bodies [][]byte
	fill := func() {
		for bodies = nil; len(bodies) < 100; {
			body := bytes.Repeat([]byte{byte(len(bodies))}, 1+random.IntN(leastLent*5/4))
			s.SendParts(0, func(b []byte) []byte { return append(b, body[0]) }, [][]byte{body[1:]}, nil)
			bodies = append(bodies, body)
		}
	}
	fill()
	if s.Discard(); s.Backlog() != 0 {
		t.Fatalf("%d bytes are left after a discard", s.Backlog())
	}
	fill()
	for _, b := range append([]*batch{s.queued}, s.queued.later...) {
		if len(b.bytes) > maxDirect {
			t.Errorf("a batch has grown to %d bytes", len(b.bytes))
		}
	}
	var stream bytes.Buffer
	s.setStream(&stream)
	if err := s.writeAll(); err != nil || s.Backlog() != 0 {
		t.Fatalf("%d bytes are left after a write: %v", s.Backlog(), err)
	}
	frames := NewFrameReader(&stream)
	for i, want := range bodies {
		if _, got, err := frames.Next(); err != nil || !bytes.Equal(got, want) {
			t.Fatalf("frame %d differs: %v", i, err)
		}
	}
}
