package arena

import (
	"math/rand/v2"
	"testing"
)

func has(x *Index, hash uint64, want Ref) bool {
	probe := x.Probe(hash)
	for r := probe.Next(); r != 0; r = probe.Next() {
		if r == want {
			return true
		}
	}
	return false
}

// The index grows through several splits and shrinks back, twice. Some hashes are equal.
func TestIndexAgainstList(t *testing.T) {
	pool, err := NewPool(1 << 20)
	if err != nil {
		t.Fatal(err)
	}
	type item struct {
		hash uint64
		ref  Ref
	}
	var (
		x, random = NewIndex(pool), rand.New(rand.NewPCG(1, 1))
		items     []item
		next      Ref
	)
	step := func(growing bool) {
		next += 8
		if len(items) == 0 || (random.IntN(4) > 0) == growing {
			it := item{random.Uint64(), next}
			if len(items) > 0 && random.IntN(10) == 0 {
				it.hash = items[random.IntN(len(items))].hash
			}
			x.Insert(it.hash, it.ref)
			items = append(items, it)
			return
		}
		it := &items[random.IntN(len(items))]
		old := *it
		if random.IntN(4) == 0 {
			x.Move(it.hash, it.ref, next)
			it.ref = next
		} else {
			x.Delete(it.hash, it.ref)
			*it, items = items[len(items)-1], items[:len(items)-1]
		}
		if has(&x, old.hash, old.ref) {
			t.Fatalf("%+v is still there", old)
		}
	}
	for _, size := range []int{30000, 2000, 20000, 0} {
		for growing := size > len(items); len(items) != size; {
			step(growing)
		}
		for _, it := range items {
			if !has(&x, it.hash, it.ref) {
				t.Fatalf("%+v is lost among %d", it, size)
			}
		}
		if x.Size() != pool.Used() || x.Size() > int64(64*size) {
			t.Fatalf("%d items take %d bytes, and the pool has given %d", size, x.Size(), pool.Used())
		}
	}
	if err := pool.Close(); err != nil {
		t.Fatal(err)
	}
}
