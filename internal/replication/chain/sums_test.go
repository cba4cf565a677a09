package chain

import (
	"bytes"
	"slices"
	"strconv"
	"testing"

	"example.com/catena/internal/base/protocol/cluster"
)

const save = "gold=1000"

func spoil(b []byte) { b[bytes.Index(b, []byte(save))+5] ^= 8 }

func (c *testChain) runTicks(ticks int) {
	for range ticks {
		for _, h := range c.hosts {
			h.Tick()
		}
		c.run()
	}
}

func TestADamagedEntryIsRefusedAndSentAgain(t *testing.T) {
	for place := 1; place < 3; place++ {
		c := newTestChain(full, full, full)
		at := c.hosts[0].Propose([]byte(save))
		for _, h := range c.hosts[:place] {
			h.step()
		}
		spoil(c.hosts[place].inbox)
		c.run()
		for i, h := range c.hosts {
			if got := h.entries[at.Seq]; string(got.Payload) != save || h.applied != at || (len(h.refused) == 1) != (i == place) || len(h.failed) > 0 {
				t.Errorf("member %d has logged %q, applied %v, refused %v and failed at %v", i, got.Payload, h.applied, h.refused, h.failed)
			}
		}
	}
}

func TestDamageInAMembersMemoryGoesNoFurtherAndStopsIt(t *testing.T) {
	for place := range 2 {
		c := newTestChain(full, full, full)
		at := c.hosts[0].Propose([]byte(save))
		for _, h := range c.hosts[:place+1] {
			h.step()
		}
		faulty, next := c.hosts[place], c.hosts[place+1]
		spoil(faulty.recent.get(at.Seq).Payload)
		next.inbox = nil
		c.runTicks(5)
		if _, logged := next.entries[at.Seq]; logged || c.hosts[0].commit >= at.Seq || !slices.Contains(faulty.failed, at) {
			t.Errorf("after member %d, logged is %v; the commit point is %d, and it has failed at %v", place, logged, c.hosts[0].commit, faulty.failed)
		}
	}
}

func TestAJoinerTakesADamagedEntryFromAnotherSource(t *testing.T) {
	for bad := range 2 {
		c := newTestChain(full, full)
		at := c.hosts[0].Propose([]byte(save))
		c.run()
		spoil(c.hosts[bad].entries[at.Seq].Payload)
		joiner := c.add(Disk{})
		c.configure(full, full, cluster.Joiner)
		c.runTicks(5)
		if got := joiner.entries[at.Seq].Payload; string(got) != save {
			t.Errorf("with damage at member %d, the joiner logs %q", bad, got)
		}
	}
}

func TestAnEntryUnderAnotherNumberFailsItsSum(t *testing.T) {
	e := cluster.Entry{Payload: []byte(save)}.Summed()
	encoded := (&Message{Kind: KindEntries, Epoch: 1, First: 4, Payloads: [][]byte{e.Payload}, Sums: []cluster.EntrySum{e.Sum}}).Append(nil)
	encoded[2] ^= 1
	var m Message
	if err := m.Decode(encoded); err != nil || m.First != 5 || m.Sums[0] == e.Sum {
		t.Errorf("got %+v, %v", m, err)
	}
}

// BenchmarkSums takes an entry through a chain of three.
func BenchmarkSums(b *testing.B) {
	for _, size := range []int{400, 16 << 10, 100_000} {
		b.Run(strconv.Itoa(size), func(b *testing.B) {
			c, payload := newTestChain(full, full, full), make([]byte, size)
			for _, h := range c.hosts {
				h.entries = nil
			}
			b.ReportAllocs()
			for b.Loop() {
				c.hosts[0].Propose(payload)
				c.run()
			}
		})
	}
}
