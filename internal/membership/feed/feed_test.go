package feed

import (
	"bytes"
	"reflect"
	"strings"
	"testing"

	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
)

func sampleUpdate(shards int) *Down {
	u := &Update{Since: 3, Delta: cluster.Delta{Cluster: "c", Version: 4}}
	for i := range shards {
		member := cluster.Member{Peer: cluster.Peer{Node: "n", Run: 1<<64 - 1}, Role: cluster.Full}
		u.Delta.Shards = append(u.Delta.Shards, &cluster.Config{Shard: cluster.ShardID(i), Members: []cluster.Member{member}})
	}
	return &Down{Update: u}
}

var sampleHello = &Up{
	Hello:   &Hello{Term: 2, Registration: cluster.Registration{Peer: cluster.Peer{Node: "n", Run: 7}, Runs: []cluster.RunID{1<<64 - 1, 7}}},
	Reports: []cluster.Report{{Shard: 1, Holdings: &cluster.Holdings{Log: []cluster.Span{{First: 1, Last: 2}}}}},
	Health:  cluster.Health{Leaving: true},
}

func roundTrip[M Up | Down](t *testing.T, m *M) {
	got, err := Read[M](transport.NewFrameReader(bytes.NewReader(Encode(m))))
	if err != nil || !reflect.DeepEqual(got, m) {
		t.Errorf("%+v came back as %+v, %v", m, got, err)
	}
}

func TestRoundTrip(t *testing.T) {
	roundTrip(t, sampleHello)
	roundTrip(t, sampleUpdate(1))
	roundTrip(t, sampleUpdate(1000))
}

func TestUnknownFormatIsNamed(t *testing.T) {
	if _, err := Decode[Up]([]byte{9, '{', '}'}); err == nil || !strings.Contains(err.Error(), "format 09 is unknown") {
		t.Errorf("got %v", err)
	}
}

// stable checks that whatever decodes is not changed by another trip.
func stable[M Up | Down](t *testing.T, body []byte) {
	m, err := Decode[M](body)
	if err != nil {
		return
	}
	frame := Encode(m)
	again, err := Read[M](transport.NewFrameReader(bytes.NewReader(frame)))
	if err != nil || !bytes.Equal(Encode(again), frame) {
		t.Errorf("%+v came back as %+v, %v", m, again, err)
	}
}

func FuzzDecode(f *testing.F) {
	for _, frame := range [][]byte{Encode(sampleHello), Encode(sampleUpdate(1)), Encode(sampleUpdate(100))} {
		_, body, _ := transport.NewFrameReader(bytes.NewReader(frame)).Next()
		f.Add(body)
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		stable[Up](t, body)
		stable[Down](t, body)
	})
}
