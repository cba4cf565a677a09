package rows

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/arena"
)

// With no release, every live name is new.
func TestAddedListsExactlyTheLiveNames(t *testing.T) {
	pool, err := arena.NewPool(1 << 20)
	if err != nil {
		t.Fatal(err)
	}
	for seed, shared := range []string{"", "more than sixteen shared bytes/", "\xff\xff"} {
		random := rand.New(rand.NewPCG(uint64(seed), 1))
		table, partition, live := NewTable(pool, 0), NewPartition([]byte("p")), map[string]bool{}
		next := 0
		for version := wire.Version(1); version < 100_000; version++ {
			if next++; random.IntN(1+seed*200) == 0 {
				next = random.IntN(20_000)
			}
			name := fmt.Sprintf("%s%05d", shared, next)
			k := partition.Key(Data, []byte(name))
			switch n := random.IntN(10_000); {
			case n < 7000:
				table.Put(&k, &wire.Value{Kind: wire.Bytes, Version: version, Bytes: make([]byte, random.IntN(20))})
				live[name] = true
			case n < 9970:
				table.Put(&k, &wire.Value{Version: version})
				delete(live, name)
			case n < 9980:
				prefix := name[:len(name)-random.IntN(6)]
				table.DeletePrefix(k.Partition, []byte(prefix), version)
				maps.DeleteFunc(live, func(name string, _ bool) bool { return strings.HasPrefix(name, prefix) })
			case n < 9981:
				table.Freeze(version)
			default:
				want := slices.DeleteFunc(slices.Sorted(maps.Keys(live)), func(s string) bool { return s < name })
				var got []string
				for names := table.Added(k.Partition, k.Name, false); names.Peek() != nil; names.Skip(names.Peek()) {
					got = append(got, string(names.Peek()))
				}
				if !slices.Equal(got, want) {
					t.Fatalf("from %q got %d names, want %d", name, len(got), len(want))
				}
			}
			if group := table.active().dataGroup(k.Partition); group != nil && group.added.pending.Len() >= maxFirstPending {
				t.Fatalf("a scan would have %d names to put in order", group.added.pending.Len())
			}
		}
		if table.Free(); pool.Used() != 0 {
			t.Fatalf("%d bytes leaked", pool.Used())
		}
	}
	if err := pool.Close(); err != nil {
		t.Fatal(err)
	}
}

func TestRewritingAKnownKeyListsNothing(t *testing.T) {
	pool, err := arena.NewPool(1 << 20)
	if err != nil {
		t.Fatal(err)
	}
	table, partition := NewTable(pool, 1), NewPartition([]byte("p"))
	k := partition.Key(Data, []byte("gold"))
	table.Fill(&k, &wire.Value{Kind: wire.Counter, Version: 1}, false)
	table.Put(&k, &wire.Value{Kind: wire.Counter, Version: 2})
	if names := table.Added(k.Partition, nil, false); names.Peek() != nil || !names.Changed {
		t.Errorf("%q is listed, and Changed is %v", names.Peek(), names.Changed)
	}
	if err := pool.Close(); err != nil {
		t.Fatal(err)
	}
}
