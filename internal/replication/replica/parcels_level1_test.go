package replica

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/wire"
	"example.com/catena/internal/replication/chain"
)

func noise(size int) []byte {
	value := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(value)
	return value
}

// gapped encodes m as a head of release 0.6.0 does. The gaps are in order, and each one's index is that of its value.
func gapped(m chain.Message, gaps []gap, values [][]byte) []byte {
	b := binary.AppendUvarint([]byte{gappedKind}, uint64(len(gaps)))
	for _, g := range gaps {
		for _, n := range [...]uint64{uint64(g.seq), uint64(g.start), g.parcel, uint64(g.index)} {
			b = binary.AppendUvarint(b, n)
		}
	}
	m.Payloads = slices.Clone(m.Payloads)
	for _, g := range slices.Backward(gaps) {
		payload := &m.Payloads[g.seq-m.First]
		*payload = slices.Concat((*payload)[:g.start], (*payload)[g.start+len(values[g.index]):])
	}
	return m.Append(b)
}

func TestMembersTakeASaveThatAnOlderHeadSendsAhead(t *testing.T) {
	for name, arrives := range map[string]bool{"with its parcel": true, "without": false} {
		t.Run(name, func(t *testing.T) {
			r, value := newRig(t), noise(50_000)
			a, b, c := r.start("a"), r.start("b"), r.start("c")
			r.open(1, a.as(cluster.Full), b.as(cluster.Full), c.as(cluster.Full))
			var receipts, sent atomic.Int64
			r.carry.Store(new(func(to cluster.NodeName, body []byte) []byte {
				if to == "a" && bytes.Equal(body, []byte{receiptKind, 1, 7}) {
					receipts.Add(1)
					return nil
				}
				var m chain.Message
				if to != "b" || !bytes.Contains(body, value) || m.Decode(body) != nil || sent.Add(1) > 1 {
					return body
				}
				if arrives {
					parcel, in := reused(append(binary.AppendUvarint([]byte{parcelKind, 1, 7, 1}, uint64(len(value))), value...))
					b.Deliver(a.Self, 0, parcel, in)
					in.Release()
				}
				last := len(m.Payloads) - 1
				return gapped(m, []gap{{m.First + cluster.Seq(last), bytes.Index(m.Payloads[last], value), 7, 0}}, [][]byte{value})
			}))
			head, tail := a.connect(), c.connect()
			head.expect(head.call(commit("save", wire.Op{Code: wire.OpPut, Key: []byte("key"), Value: value})), wire.Applied)
			if _, rest := tail.expect(tail.call(get("key")), wire.Applied); !bytes.Contains(rest.Rest(), value) {
				t.Error("the tail has another value")
			}
			if arrives && (receipts.Load() != 2 || sent.Load() != 1) {
				t.Errorf("the head got %d receipts, and sent the entry %d times", receipts.Load(), sent.Load())
			}
			b.inside(func(r *replica) {
				if len(r.parcels) > 0 {
					t.Error("a parcel outlasts its entry")
				}
			})
		})
	}
}

func TestAnyGapsAreFilledAgain(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 300 {
		sent := chain.Message{Kind: chain.KindEntries, Epoch: 3, First: 7}
		var gaps []gap
		var values [][]byte
		for i := range 1 + random.IntN(4) {
			payload := noise(random.IntN(100))
			for start := random.IntN(30); start < len(payload); start += random.IntN(30) {
				end := start + 1 + random.IntN(len(payload)-start)
				gaps, values, start = append(gaps, gap{sent.First + cluster.Seq(i), start, 1, len(values)}), append(values, payload[start:end]), end
			}
			sent.Payloads = append(sent.Payloads, payload)
		}
		kept := func() parcels { return parcels{{epoch: 3, number: 1, values: slices.Clone(values)}} }
		body := gapped(sent, gaps, values)
		var got chain.Message
		if whole, err := kept().decodeWhole(&message{body: body}, &got); !whole || err != nil || !slices.EqualFunc(got.Payloads, sent.Payloads, bytes.Equal) {
			t.Fatalf("the gaps %v give %q, %v and %v", gaps, got.Payloads, whole, err)
		}
		// No malformed message may stop the node.
		body[random.IntN(len(body))] = byte(random.Uint32())
		_, _ = kept().decodeWhole(&message{body: body[:1+random.IntN(len(body))]}, &got)
	}
}
