package heat

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/wire"
)

func read(partition string, keys ...string) []byte {
	r := wire.Request{Kind: wire.KindRead, Partition: []byte(partition)}
	for _, key := range keys {
		r.Ops = (&wire.Op{Code: wire.OpGet, Key: []byte(key)}).Append(r.Ops)
	}
	return r.Append(nil)
}

func spotsOf(s *Sampler) Spots {
	var t Tally
	s.AddTo(&t)
	return t.Hottest(3, 3)
}

func TestAFewCallsAreCountedExactlyAndThenForgotten(t *testing.T) {
	var s Sampler
	s.Advance(time.Hour)
	calls := [][]byte{read("a", "x", "x", "y"), read("b", "x"), read("a", "y"), {0xff}, nil}
	s.Note(len(calls), func(i int) []byte { return calls[i] })
	s.Advance(time.Hour + 2*time.Second)
	const want = "{[{a  1} {b  0.5}] [{a y 1} {a x 0.5} {b x 0.5}]}"
	show := func(spots []Spot) (shown []string) {
		for _, spot := range spots {
			shown = append(shown, fmt.Sprintf("{%s %s %v}", spot.Partition, spot.Key, spot.Calls))
		}
		return shown
	}
	if got := spotsOf(&s); fmt.Sprintf("{%v %v}", show(got.Partitions), show(got.Keys)) != want {
		t.Errorf("got %v and %v, want %s", show(got.Partitions), show(got.Keys), want)
	}
	s.Advance(time.Hour + period)
	if s.Advance(time.Hour + 2*period); len(spotsOf(&s).Partitions) > 0 {
		t.Error("calls count two periods later")
	}
}

func TestAHotKeyShowsAmongMillionsOfPartitions(t *testing.T) {
	const batches, batch = 40_000, 100
	var s Sampler
	s.Advance(time.Hour)
	looks := 0
	for b := range batches {
		// Even steps would meet only one of the two kinds.
		s.Note(batch, func(i int) []byte {
			if looks++; i%2 == 0 {
				return read("auction", fmt.Sprint("lot", b), "fee")
			}
			return read(fmt.Sprint("player", b*batch+i), "gold")
		})
	}
	s.Advance(time.Hour + time.Second)
	// The sample has 128 calls or more, so the margin is over six standard deviations.
	got, want := spotsOf(&s), float64(batches*batch/2)
	if hot := got.Partitions[0]; string(hot.Partition) != "auction" || math.Abs(hot.Calls-want) > 0.6*want || string(got.Keys[0].Key) != "fee" {
		t.Errorf("the hottest are %s with %.0f calls, and %s", hot.Partition, hot.Calls, got.Keys[0].Key)
	}
	if cold := got.Partitions[1]; cold.Calls != 1 {
		t.Errorf("%s had one call, and shows %.0f", cold.Partition, cold.Calls)
	}
	if looks > 16*mostSamples {
		t.Errorf("%d calls were looked at", looks)
	}
}

func TestLongNamesMakeTheSampleSmaller(t *testing.T) {
	var s Sampler
	s.Advance(time.Hour)
	hot := strings.Repeat("p", wire.MaxPartition)
	call := read(hot, "gold")
	for range 1000 {
		s.Note(100, func(int) []byte { return call })
		if bytes := len(s.latest.samples) * len(hot); bytes > mostNameBytes {
			t.Fatalf("the sample has %d bytes of names", bytes)
		}
	}
	if got := spotsOf(&s).Partitions[0]; string(got.Partition) != hot || got.Calls < 10_000 {
		t.Errorf("the partition shows %.0f of 100,000 calls", got.Calls)
	}
}

func TestASampleIsOneObjectWithEachNameOnce(t *testing.T) {
	r := wire.Request{Kind: wire.KindRead, Partition: []byte("home")}
	for _, op := range [][2]string{{"", "a"}, {"guest", "a"}, {"guest", "b"}, {"", "a"}, {"", "c"}} {
		r.Ops = (&wire.Op{Code: wire.OpGet, Partition: []byte(op[0]), Key: []byte(op[1])}).Append(r.Ops)
	}
	call := r.Append(nil)
	want := []name{{"home", ""}, {"home", "a"}, {"guest", ""}, {"guest", "a"}, {"guest", "b"}, {"home", "c"}}
	if got := sampleOf(call).appendNames(nil); !slices.Equal(got, want) {
		t.Errorf("the sample has %q", got)
	}
	if objects := testing.AllocsPerRun(100, func() { sampleOf(call) }); objects > 1 {
		t.Errorf("a sample takes %.0f objects", objects)
	}
}
