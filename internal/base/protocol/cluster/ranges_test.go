package cluster

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/zeebo/xxh3"
)

// Stored data lies where this formula put it.
func TestFoundersDivideTheHashesAsStoredDataDoes(t *testing.T) {
	for _, founders := range []int{1, 2, 3, 7, 16, 240, 1000, MaxShards} {
		owners, next := Owners{Founders: founders}, Hash(0)
		for shard := range ShardID(founders) {
			at := owners.At(next)
			if at != owners.At(at.Last) || at.Shard != shard || at.First != next || at.Since != 0 {
				t.Fatalf("shard %d of %d should begin at %v, and has %+v", shard, founders, next, at)
			}
			next = at.Last + 1
		}
		if next != 0 {
			t.Errorf("the last of %d shards ends before %v", founders, next)
		}
		for i := range 1000 {
			partition := fmt.Sprint("realm-", i)
			if got, want := ShardOf(partition, founders), xxh3.HashString(partition)>>32*uint64(founders)>>32; uint64(got) != want {
				t.Fatalf("%q lies in shard %d of %d, not in %d", partition, want, founders, got)
			}
		}
	}
}

func TestTablesAgreeWithAListOfEveryHash(t *testing.T) {
	// The bounds include both ends of all hashes, and of a founder's.
	var hashes []Hash
	for i := range Hash(6) {
		hashes = append(hashes, i, AllHashes.Last-i, 1<<63-3+i)
	}
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		tables, latest := make([]RangeTable, 5), map[Hash]Ownership{}
		for since := range random.Uint64N(20) {
			a, b := hashes[random.IntN(len(hashes))], hashes[random.IntN(len(hashes))]
			o := Ownership{HashRange{min(a, b), max(a, b)}, ShardID(random.IntN(4)), since + 1}
			table := &tables[random.IntN(len(tables))]
			*table = table.With(o)
			for _, h := range hashes {
				if o.Has(h) {
					latest[h] = o
				}
			}
		}
		owners := Owners{Founders: 2, Moved: Latest(tables)}
		if err := owners.Moved.Check(); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		for _, h := range hashes {
			want, moved := latest[h]
			if !moved {
				want.Shard = ShardID(h >> 63)
			}
			at := owners.At(h)
			listed := slices.ContainsFunc(owners.RangesOf(want.Shard, AllHashes), func(r HashRange) bool { return r.Has(h) })
			if at.Shard != want.Shard || at.Since != want.Since || owners.Locate(h) != want.Shard || !listed ||
				!at.Has(h) || owners.At(at.First) != at || owners.At(at.Last) != at {
				t.Fatalf("seed %d: %v is at %+v, not with shard %d since %d", seed, h, at, want.Shard, want.Since)
			}
		}
	}
}

func TestOnlyASoundTableIsRead(t *testing.T) {
	sound := RangeTable{{HashRange{1, 1}, 3, 1<<63 - 1}, {HashRange{2, AllHashes.Last}, 0, 1}}
	for i, table := range []RangeTable{sound, {sound[1], sound[0]}, {sound[0], sound[0]}, {{HashRange: HashRange{2, 1}}}, {{Shard: MaxShards}}} {
		encoded, _ := json.Marshal(table)
		var read RangeTable
		if err := json.Unmarshal(encoded, &read); (err == nil) != (i == 0) || !slices.Equal(read, table) {
			t.Errorf("%s was read as %v, %v", encoded, read, err)
		}
	}
}

func BenchmarkLocate(b *testing.B) {
	partitions := make([]string, 1<<16)
	for i := range partitions {
		partitions[i] = fmt.Sprint("realm-", i)
	}
	for _, ranges := range []Hash{0, 8, 240, 4096} {
		owners := Owners{Founders: 240}
		for i := range ranges {
			width := AllHashes.Last / ranges
			owners.Moved = append(owners.Moved, Ownership{HashRange{i * width, i*width + width/2}, 240, 1})
		}
		b.Run(fmt.Sprint(uint64(ranges), " moved"), func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				owners.Locate(HashOf(partitions[i%len(partitions)]))
			}
		})
	}
}
