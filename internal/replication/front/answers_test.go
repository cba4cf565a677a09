package front

import (
	"bytes"
	"testing"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store"
)

// recorder is an Outlet that keeps each tag's reply.
type recorder struct {
	Outlet
	replies map[wire.Tag][]byte
}

func newRecorder() *recorder { return &recorder{replies: map[wire.Tag][]byte{}} }

func (r *recorder) Send(_ cluster.ShardID, encode func([]byte) []byte) bool {
	for d := wire.NewDecoder(encode(nil)); d.More(); {
		tag, reply := wire.DecodeAnswer(&d)
		r.replies[tag] = reply
	}
	return true
}

func TestAnswersReachTheirOwnClients(t *testing.T) {
	outs := []*recorder{newRecorder(), newRecorder()}
	clients := []*Client{{sender: outs[0]}, {sender: outs[1]}}
	const calls, size = 60, wire.Large / 8
	reply := func(tag wire.Tag) []byte { return bytes.Repeat([]byte{byte(tag)}, size) }
	var a Answers
	for tag := range wire.Tag(calls) {
		a.Add(&store.Call{Origin: clients[tag/20%2], Tag: tag}, reply(tag))
		if tag == calls/2-1 {
			a.Send(0)
		}
	}
	a.SendInstead(0, Unknown)
	for tag := range wire.Tag(calls) {
		own, other, want := outs[tag/20%2], outs[1-tag/20%2], Unknown
		if tag < calls/2 {
			want = reply(tag)
		}
		if !bytes.Equal(own.replies[tag], want) || other.replies[tag] != nil {
			t.Errorf("call %d got the wrong answer, or another client got it", tag)
		}
	}
}
