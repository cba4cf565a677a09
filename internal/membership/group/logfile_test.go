package group

import (
	"bytes"
	"strings"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"example.com/catena/internal/base/protocol/wire"
)

// sampleLog ends with entry 3 of term 3, which has replaced entries 3 and 4 of term 2.
func sampleLog() (file []byte, firstRecords int) {
	charter := Charter{Cluster: "c", Founders: []string{"a:1"}}
	c := contents{charter: charter, snapshot: charter.firstSnapshot(), hard: raftpb.HardState{Term: 1, Commit: 1}}
	file = c.encode()
	firstRecords = len(file)
	file = appendProgress(file, raftpb.HardState{Term: 2, Commit: 2}, []raftpb.Entry{{Term: 2, Index: 2}, {Term: 2, Index: 3}, {Term: 2, Index: 4}})
	return appendProgress(file, raftpb.HardState{Term: 3, Commit: 2}, []raftpb.Entry{{Term: 3, Index: 3, Data: []byte("x")}}), firstRecords
}

func TestLaterEntriesReplaceEarlierOnes(t *testing.T) {
	file, _ := sampleLog()
	c, dropped, err := decodeLog(file)
	if err != nil || dropped != 0 || c.hard.Term != 3 || len(c.entries) != 2 || c.entries[1].Term != 3 {
		t.Fatalf("got %+v, %d, %v", c, dropped, err)
	}
}

func TestTornOrDamagedLogIsAnOlderOne(t *testing.T) {
	file, firstRecords := sampleLog()
	for at := range file {
		flipped := bytes.Clone(file)
		flipped[at] ^= 0x10
		for _, bad := range [][]byte{file[:at], flipped} {
			c, _, err := decodeLog(bad)
			if err != nil && at >= firstRecords {
				t.Fatalf("damage at byte %d: %v", at, err)
			}
			if err == nil && (c.hard.Term == 3 || len(c.entries) != 3*int(c.hard.Term-1) || c.charter.Cluster != "c") {
				t.Fatalf("damage at byte %d gave %+v", at, c)
			}
		}
	}
}

func TestUnknownFormatsAreNamed(t *testing.T) {
	_, _, logErr := decodeLog([]byte("catena membership log 200\n"))
	_, answerErr := decodeAnswer([]byte(`{"format":2}`))
	_, batchErr := decodeBatch([]byte{2})
	for _, err := range []error{logErr, answerErr, batchErr} {
		if err == nil || !strings.Contains(err.Error(), "2") || !strings.Contains(err.Error(), "is unknown") {
			t.Errorf("got %v", err)
		}
	}
}

func FuzzLog(f *testing.F) {
	file, _ := sampleLog()
	first, rest := cutRecord(file[len(logFormat(0))+1:])
	second, _ := cutRecord(rest)
	f.Add(first, second, rest)
	// The records get valid checksums, or the fuzzer would never get past them.
	f.Fuzz(func(t *testing.T, first, second, rest []byte) {
		c, _, err := decodeLog(append(appendRecord(appendRecord([]byte(logFormat(0)+"\n"), first), second), rest...))
		if err != nil {
			return
		}
		roster, _, _ := decodeSnapshot(c.snapshot.Data)
		for i, e := range c.entries {
			_, _, _ = decodeChange(e, roster)
			if e.Index != c.snapshot.Metadata.Index+1+uint64(i) {
				t.Fatalf("entry %d is in place %d", e.Index, i)
			}
		}
		if again, dropped, err := decodeLog(c.encode()); err != nil || dropped != 0 || again.hard != c.hard || len(again.entries) != len(c.entries) {
			t.Fatalf("%+v came back as %+v, %v", c, again, err)
		}
	})
}

func FuzzBatch(f *testing.F) {
	f.Add(wire.AppendBytes([]byte{wireFormat}, mustMarshal(&raftpb.Message{To: 1, From: 2, Entries: []raftpb.Entry{{Index: 3}}})))
	f.Fuzz(func(t *testing.T, batch []byte) {
		messages, _ := decodeBatch(batch)
		for _, m := range messages {
			if m.From == 0 || m.To == 0 {
				t.Fatalf("accepted %+v", m)
			}
		}
	})
}

func FuzzAnswer(f *testing.F) {
	charter := &Charter{Cluster: "c", Founders: []string{"a:1", "b:1"}}
	own := standing{Charter: charter, Term: 4, Last: position{3, 9}, Committed: charter.roster()}
	f.Add(mustJSON(Answer{Format: wireFormat, Address: "b:1", standing: own}))
	f.Fuzz(func(t *testing.T, body []byte) {
		a, err := decodeAnswer(body)
		if err != nil {
			return
		}
		q := inquiry{self: &Answer{Address: "a:1", Peers: charter.Founders}, answers: map[string]*Answer{"b:1": a}}
		_, _ = q.judge()
		q.self.standing = own
		if v, err := q.judge(); err == nil && (v.term < own.Term || v.floor.before(own.Last) || v.charter.Cluster != "c") {
			t.Fatalf("an answer set this member back to %+v", v)
		}
	})
}
