package chain

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"example.com/catena/internal/base/protocol/cluster"
)

var sampleMessages = []Message{
	{Kind: KindEntries, Epoch: 7, First: 1 << 40, Mark: 3, Floor: 1, Commit: 2},
	{
		Kind: KindEntries, Epoch: 300, First: 9, WantReceipt: true,
		Table: cluster.EpochTable{{Epoch: 1, Seq: 1}, {Epoch: 300, Seq: 9}}, Payloads: [][]byte{{}, []byte("trade"), {}},
	},
	{Kind: KindEntries, Epoch: 2, First: 1 << 33, Payloads: [][]byte{{}, []byte("trade")}, Sums: []cluster.EntrySum{0, 0xfedcba98}},
	{Kind: KindResend, Epoch: 1, First: 5},
	{Kind: KindReceipt, Epoch: 1, First: 5, Mark: 4},
	{Kind: KindReturn, Epoch: 1, Mark: 4, Floor: 2},
	{Kind: KindQuery, Epoch: 1, Round: 1000},
	{Kind: KindAck, Epoch: 1, Round: 1000, Commit: 8, Floor: 2},
}

func TestMessagesSurviveEncoding(t *testing.T) {
	var reused Message
	for _, m := range sampleMessages {
		if err := reused.Decode(m.Append(nil)); err != nil || fmt.Sprint(reused) != fmt.Sprint(m) {
			t.Errorf("%+v comes back as %+v, %v", m, reused, err)
		}
	}
}

func TestBadMessagesAreRefused(t *testing.T) {
	unordered := Message{Kind: KindEntries, Table: cluster.EpochTable{{Epoch: 2, Seq: 5}, {Epoch: 3, Seq: 5}}}
	crowded := Message{Kind: KindEntries, Payloads: make([][]byte, maxPayloads+1)}
	huge := Message{Kind: KindResend, First: endless}
	ack := sampleMessages[len(sampleMessages)-1].Append(nil)
	for name, bad := range map[string][]byte{
		"empty": nil, "short": ack[:len(ack)-1], "long": append(ack, 0), "kind": {0x17, 1},
		"table": unordered.Append(nil), "count": crowded.Append(nil), "number": huge.Append(nil),
	} {
		if err := new(Message).Decode(bad); err == nil {
			t.Errorf("the %s one is accepted", name)
		}
	}
	if err := new(Message).Decode([]byte{0x31, 1}); err == nil || !strings.Contains(err.Error(), "version 3") {
		t.Errorf("an unknown version gives %v", err)
	}
}

// FuzzMessage checks that whatever decodes also encodes, and cannot crash a member.
func FuzzMessage(f *testing.F) {
	for _, m := range sampleMessages {
		f.Add(m.Append(nil))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var m, again Message
		if m.Decode(data) != nil {
			return
		}
		encoded := m.Append(nil)
		if err := again.Decode(encoded); err != nil || !bytes.Equal(again.Append(nil), encoded) {
			t.Fatalf("%+v comes back as %+v, %v", m, again, err)
		}
		c := newTestChain(cluster.Full, cluster.Full, cluster.Joiner)
		c.hosts[0].Propose([]byte("trade"))
		m.Epoch = 1
		for _, to := range c.hosts {
			for _, from := range c.hosts {
				to.Receive(from.self, &m)
				to.Flush()
			}
		}
	})
}
