package rows

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"

	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/arena"
)

// tableTest keeps the truth in one map, and in another what the flushes have written.
type tableTest struct {
	*testing.T
	*rand.Rand
	table       *Table
	partition   Partition
	version     wire.Version
	truth, disk map[string]wire.Value
	unreleased  int
}

func TestTableAgainstMaps(t *testing.T) {
	pool, err := arena.NewPool(1 << 20)
	if err != nil {
		t.Fatal(err)
	}
	for seed := range uint64(4) {
		c := &tableTest{
			T: t, Rand: rand.New(rand.NewPCG(seed, 1)), table: NewTable(pool, 0), partition: NewPartition([]byte("p")),
			truth: map[string]wire.Value{}, disk: map[string]wire.Value{},
		}
		for range 60000 {
			c.step()
		}
		active, frozen, cache := c.table.Sizes()
		if active+frozen+cache < pool.Used() {
			t.Fatalf("the table admits to %d of %d bytes", active+frozen+cache, pool.Used())
		}
		for c.flush(); c.unreleased > 0; c.unreleased-- {
			c.table.Release(c.IntN(2) == 0)
		}
		for c.table.Evict() {
		}
		if _, _, cache = c.table.Sizes(); cache != 0 || c.table.deadSize != 0 || pool.Used() != 0 || !c.table.cuts.Empty() {
			t.Fatalf("after evicting all, the cache has %d bytes and the pool %d", cache, pool.Used())
		}
	}
	if err := pool.Close(); err != nil {
		t.Fatal(err)
	}
}

func deletePrefix(m map[string]wire.Value, prefix []byte) {
	maps.DeleteFunc(m, func(name string, _ wire.Value) bool { return strings.HasPrefix(name, string(prefix)) })
}

func equal(a, b wire.Value) bool {
	return a.Kind == b.Kind && a.Version == b.Version && a.Counter == b.Counter && bytes.Equal(a.Bytes, b.Bytes)
}

func (c *tableTest) step() {
	k := c.partition.Key(Data, fmt.Appendf(nil, "%d", c.IntN(1+c.IntN(5000))))
	c.version++
	switch n := c.IntN(1000); {
	case n < 500:
		v := wire.Value{Kind: wire.ValueKind(c.IntN(3)), Version: c.version}
		if v.Kind == wire.Counter {
			v.Counter = c.Int64()
		} else if v.Kind == wire.Bytes {
			v.Bytes = bytes.Repeat(fmt.Append(nil, c.version), c.IntN(20)+n/499*c.IntN(10000))
		}
		if c.IntN(4) == 0 {
			v.Version = 1 + wire.Version(c.Uint64N(uint64(c.version)))
			c.table.Load(&k, &v, c.version)
		} else {
			c.table.Put(&k, &v)
		}
		if c.truth[string(k.Name)] = v; v.Kind == wire.Missing {
			delete(c.truth, string(k.Name))
		}
	case n < 980:
		var v wire.Value
		if !c.table.Get(&k, true, &v) {
			v = c.disk[string(k.Name)]
			short := c.IntN(2) == 0
			if c.table.Fill(&k, &v, short); !c.table.Get(&k, true, &v) {
				if !short {
					c.Fatalf("%s was not kept", k.Name)
				}
				v = c.disk[string(k.Name)]
				if _, hidden := c.table.Hiding(k.Partition, k.Name, v.Version); hidden {
					v = wire.Value{}
				}
			}
		}
		if !equal(v, c.truth[string(k.Name)]) {
			c.Fatalf("%s is %+v, want %+v", k.Name, v, c.truth[string(k.Name)])
		}
	case n < 990:
		c.table.Evict()
	case n < 995:
		c.table.DeletePrefix(k.Partition, k.Name, c.version)
		deletePrefix(c.truth, k.Name)
	case n < 997:
		c.flush()
	case c.unreleased > 0:
		c.table.Release(c.IntN(2) == 0)
		c.unreleased--
	}
}

func (c *tableTest) flush() {
	g := c.table.Freeze(c.version)
	c.unreleased++
	for _, prefix := range g.DeletedPrefixes() {
		_, _, name := split(prefix)
		deletePrefix(c.disk, name)
	}
	var last []byte
	err := g.Each(func(row Row) error {
		stored, v := row.Key(), new(wire.Value)
		if row.Value(v); v.Kind == wire.Bytes {
			v.Bytes = row.Bytes(new([]byte))
		}
		if bytes.Compare(last, stored) >= 0 {
			return fmt.Errorf("%q follows %q", stored, last)
		}
		last = stored
		_, _, name := split(stored)
		v.Bytes = bytes.Clone(v.Bytes)
		if c.disk[string(name)] = *v; v.Kind == wire.Missing {
			delete(c.disk, string(name))
		}
		return nil
	})
	if err != nil || !maps.EqualFunc(c.disk, c.truth, equal) {
		c.Fatalf("the flush wrote something else: %v", err)
	}
}

// Otherwise the owner would evict for ever, in search of garbage that it cannot free yet.
func TestReplacedOldVersionsAreNotWasteBeforeTheirRelease(t *testing.T) {
	pool, err := arena.NewPool(1 << 20)
	if err != nil {
		t.Fatal(err)
	}
	table, partition := NewTable(pool, 100), NewPartition([]byte("p"))
	for _, v := range []wire.Value{{Kind: wire.Bytes, Version: 1, Bytes: make([]byte, 1000)}, {Version: 101}} {
		for i := range 1000 {
			k := partition.Key(Data, fmt.Append(nil, i))
			table.Put(&k, &v)
		}
	}
	before := table.Wasteful()
	table.Freeze(101)
	if table.Release(false); before || !table.Wasteful() {
		t.Fatalf("wasteful is %v before the release and %v after", before, table.Wasteful())
	}
	if err := pool.Close(); err != nil {
		t.Fatal(err)
	}
}
