package cli

import (
	"testing"
	"time"

	"example.com/catena"
)

func TestAPartThatWasAppliedTwiceMakesItsCommitUneven(t *testing.T) {
	found := uneven{}
	for i, partition := range []string{"guest", "home", "guest"} {
		found.add(&catena.Transaction{ID: catena.NamedID("order"), Partition: partition, Partitions: []string{"home", "guest"}})
		if even := i == 1; (len(found) == 0) != even {
			t.Errorf("after %d parts, %d commits are uneven", i+1, len(found))
		}
	}
}

func TestEachUseOfANameNeedsItsOwnParts(t *testing.T) {
	at := func(second int) time.Time { return time.Unix(1_800_000_000+int64(second), 0) }
	home := func(ran int) catena.Transaction {
		return catena.Transaction{ID: catena.NamedID("daily"), Partition: "home", Partitions: []string{"home", "guest"}, Time: at(ran)}
	}
	guest := func(arrived, applied int) catena.Transaction {
		part := home(arrived)
		part.Partition, part.Waited = "guest", at(applied).Sub(at(arrived))
		return part
	}
	for name, c := range map[string]struct {
		parts []catena.Transaction
		split int
	}{
		"a guest is lost, and later a home":     {[]catena.Transaction{home(10), guest(20, 21)}, 2},
		"a home is lost, and later a guest":     {[]catena.Transaction{guest(10, 11), home(12)}, 2},
		"a whole use is just before the start":  {[]catena.Transaction{home(-2), guest(-2, -2), guest(2, 2)}, 1},
		"a use began before the start":          {[]catena.Transaction{guest(-5, -2), guest(1, 2), home(2)}, 0},
		"a call waited, and so did its guest":   {[]catena.Transaction{guest(10, 500), home(100)}, 0},
		"quick uses come in the wrong order":    {[]catena.Transaction{guest(2, 2), home(1), home(2), guest(1, 1)}, 0},
		"the home's clock was a little too far": {[]catena.Transaction{home(10), guest(11, 11)}, 0},
	} {
		if split := len(unevenSince(c.parts, at(0))[commitOf(&c.parts[0])]); split != c.split {
			t.Errorf("if %s, %d commits are split, want %d", name, split, c.split)
		}
	}
}
