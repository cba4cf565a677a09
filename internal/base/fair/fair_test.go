package fair

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// filled has the items, whose keys are their first letters.
func filled(items ...string) *Queue[string] {
	q := new(Queue[string])
	for _, item := range items {
		q.Push(Item[string]{Key(item[0]), len(item), item})
	}
	return q
}

func expect(t *testing.T, q *Queue[string], allowed func(Key) bool, want ...string) {
	t.Helper()
	var got []string
	for item, ok := q.Pop(allowed); ok; item, ok = q.Pop(allowed) {
		got = append(got, item.Value)
	}
	if !slices.Equal(got, want) {
		t.Fatalf("got %v, want %v", got, want)
	}
}

func TestKeysAlternateAndEachKeepsItsOrder(t *testing.T) {
	q := filled("a1", "a2", "a3", "b1", "c1", "b2")
	if !q.HasItsShare('a') || q.HasItsShare('c') || q.HasItsShare('d') || q.Size() != 12 {
		t.Error("wrong shares")
	}
	expect(t, q, nil, "a1", "b1", "c1", "a2", "b2", "a3")
}

func TestReturnUndoesPop(t *testing.T) {
	for count := range 7 {
		q := filled("a1", "a2", "a3", "b1", "c1", "b2")
		var popped []Item[string]
		for range count {
			item, _ := q.Pop(nil)
			popped = append(popped, item)
		}
		for _, item := range slices.Backward(popped) {
			q.Return(item)
		}
		expect(t, q, nil, "a1", "b1", "c1", "a2", "b2", "a3")
	}
}

func TestAKeyThatIsNotAllowedHoldsUpNoOther(t *testing.T) {
	q := filled("a1", "a2", "b1", "c1", "b2")
	expect(t, q, func(k Key) bool { return k != 'a' }, "b1", "c1", "b2")
	expect(t, q, nil, "a1", "a2")
}

func TestDeleteFuncKeepsEachKeysOrder(t *testing.T) {
	q := filled("a1", "a2", "a3", "b2", "c2", "c3")
	q.DeleteFunc(func(item string) bool { return item[1] == '2' })
	expect(t, q, nil, "a1", "c3", "a3")
}

func TestPopWhileLooksAtEveryKey(t *testing.T) {
	q := filled("a1", "a2", "b1", "c1", "c3", "d2")
	q.PopWhile(func(item *Item[string]) bool { return item.Value[1] == '1' })
	if q.Len() != 3 || q.Oldest('c').Value != "c3" || q.Oldest('b') != nil {
		t.Fatalf("%d items are left", q.Len())
	}
	q.PopWhile(func(*Item[string]) bool { return true })
	expect(t, q, nil)
}

func TestQueuesThatTakeOverEachOthersRoomsKeepTheirOwnItems(t *testing.T) {
	var queues [3]Queue[int]
	var want [3][4][]int
	random := rand.New(rand.NewPCG(1, 2))
	for value := range 20_000 {
		i, key := random.IntN(len(queues)), Key(random.IntN(4))
		switch q, w := &queues[i], &want[i]; random.IntN(5) {
		case 0:
			q.Push(Item[int]{key, 1, value})
			w[key] = append(w[key], value)
		case 1:
			q.Return(Item[int]{key, 1, value})
			w[key] = slices.Insert(w[key], 0, value)
		default:
			if item, ok := q.Pop(nil); ok {
				if len(w[item.Key]) == 0 || w[item.Key][0] != item.Value {
					t.Fatalf("got %v from %v", item, *w)
				}
				w[item.Key] = w[item.Key][1:]
			}
			if n := len(slices.Concat(w[:]...)); q.Len() != n || q.Size() != n || q.Has(nil) != (n > 0) {
				t.Fatalf("a queue has %d items of size %d, want %v", q.Len(), q.Size(), *w)
			}
		}
	}
}
