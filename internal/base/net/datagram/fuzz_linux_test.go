package datagram

import (
	"bytes"
	"testing"
	"time"

	"example.com/catena/internal/base/net/transport"
)

// FuzzEnds gives both ends what a peer with the keys could: each piece between two bytes 0xfe is a control frame, a record's content and a record.
func FuzzEnds(f *testing.F) {
	frame := transport.AppendFrame(nil, 1, []byte("call"))
	f.Add(append([]byte{kindParcel, 0, 0, 0, 0, 1, 0, 0, 0}, frame...))
	f.Add(append([]byte{controlRepair, 1, 0, 0, 0, byte(len(frame)), 0}, frame...))
	f.Add(append(receipts{1, 2}.append([]byte{controlCheck}), 1, 0, 0, 0, 0xfe, controlMoved))
	f.Add(append(receipts{2, 0}.append([]byte{controlReport}), 1))
	f.Add(append([]byte{kindProbe}, make([]byte, maxDatagram-recordOverhead-1)...))
	f.Add(append([]byte{kindEcho}, make([]byte, maxDatagram-recordOverhead-1)...))
	f.Add(append([]byte{controlProof}, make([]byte, cookieSize)...))
	f.Fuzz(func(t *testing.T, input []byte) {
		owner, closed, peer := new(counter), &udp{fd: -1}, newSealer(testSecret, fromClient)
		out := &outlet{hub: new(Hub), udp: closed}
		node := &Served{gate: owner, out: out, rare: new(rare), answers: true}
		client := &Session{wary: new(wariness), udp: closed, usable: true, prober: time.NewTimer(time.Hour)}
		defer client.prober.Stop()
		for _, e := range []*end{&node.end, &client.end} {
			e.owner, e.opener, e.sealer = owner, newOpener(testSecret, fromClient), newSealer(testSecret, fromNode)
		}
		for piece := range bytes.SplitSeq(input, []byte{0xfe}) {
			node.Send(1, frame)
			client.Send(frame)
			record := peer.seal(nil, piece)
			for _, datagram := range [][]byte{record, piece} {
				node.take(bytes.Clone(datagram), address{}, nil, time.Time{})
				client.take(bytes.Clone(datagram), address{}, time.Time{})
			}
			node.Control(piece)
			client.Control(piece)
			out.relay(piece)
			out.write(time.Time{})
			if node.outbox.count() > mostKept || client.outbox.count() > mostKept || owner.frames > len(input) {
				t.Fatalf("the ends keep %d and %d parcels, and found %d frames", node.outbox.count(), client.outbox.count(), owner.frames)
			}
		}
	})
}
