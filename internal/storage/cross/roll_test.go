package cross

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"example.com/catena/internal/base/protocol/wire"
)

func drawFootprint(r *rand.Rand) (partition []byte, uses Footprint) {
	for range 1 + r.IntN(3) {
		key := byte(r.IntN(200))
		uses = append(uses, Use{Mode: Mode(r.IntN(int(modes))), Key: []byte{key}})
		if r.IntN(50) == 0 {
			uses = append(uses, Use{Mode: Mode(r.IntN(int(Credits))), Ranged: true, Key: []byte{key}, End: []byte{key + 3}})
		}
	}
	return []byte{byte(r.IntN(3))}, uses
}

func TestARollAnswersAsAPlainListWould(t *testing.T) {
	var (
		roll  Roll
		table Table
	)
	r := rand.New(rand.NewPCG(1, 2))
	for i := range 30_000 {
		name := Name{7: byte(r.IntN(4)), 15: byte(r.IntN(64))}
		partition, uses := drawFootprint(r)
		filling := make([]byte, r.IntN(40)*r.IntN(40))
		hold := (&Hold{Name: name, Voucher: wire.Version(i + 1), Age: Age(r.Int64()), Room: r.IntN(9), Partition: partition, Label: label, Uses: uses, Notes: filling}).Append(nil)
		decision := (&Decision{Label: label, Guests: []Guest{{name, 1, partition, appendWrite(nil, key, wire.Value{Kind: wire.Bytes, Bytes: filling})}}}).Append(nil)
		switch r.IntN(4) {
		case 0:
			if roll.LoadHold(hold) != nil || table.LoadHold(hold) != nil {
				t.Fatal("a hold is refused")
			}
		case 1:
			if roll.LoadDecision(decision[:len(decision)-1]) == nil || roll.LoadDecision(decision) != nil || table.LoadDecision(decision) != nil {
				t.Fatal("a decision is refused, or a part of one is not")
			}
		case 2:
			roll.EndHold(name)
			table.EndHold(name)
		default:
			roll.EndDecision(name)
			table.EndDecision(name)
		}
		want := false
		holds, decisions, oldest := roll.Count()
		for _, held := range table.Holds() {
			if want = want || bytes.Equal(held.Partition, partition) && held.Uses.clashes(uses); held.Age < oldest.Age {
				t.Fatalf("step %d: a hold is older than the oldest", i)
			}
		}
		if holds != len(table.Holds()) || decisions != len(table.Decisions()) || roll.Size() != table.Size() || roll.Room() != table.Room() {
			t.Fatalf("step %d: the roll counts differently", i)
		}
		if table.Clashes(partition, uses) != want || want && !roll.MayHold(partition) || r.IntN(300) == 0 && roll.Clashes(partition, uses) != want {
			t.Fatalf("step %d: whether a call clashes should be %v", i, want)
		}
		if r.IntN(1000) == 0 && !bytes.Equal(roll.Append(nil), table.Append(nil)) {
			t.Fatalf("step %d: the roll has other contents", i)
		}
	}
}
