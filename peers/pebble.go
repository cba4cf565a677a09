package main

import (
	"errors"
	"fmt"
	"path/filepath"
	"strconv"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
)

// barePebble is one unreplicated Pebble in the driver's own process, with
// Catena's keys: ten for a player, and one for each ID. A batch of trades is one
// synced commit. Lanes own their realms, so each may have only one connection.
type barePebble struct{ db *pebble.DB }

func openPebble(dir string, port int) shard {
	o := &pebble.Options{CacheSize: 1 << 30, MemTableSize: 64 << 20}
	o.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	return barePebble{must(pebble.Open(filepath.Join(dir, strconv.Itoa(port)), o))}
}

const (
	goldField    = items
	receiptField = items + 1
)

func fieldKey(player, field int32) []byte {
	return fmt.Appendf(make([]byte, 0, 16), "p%07d/%d", player, field)
}

func setCounter(b *pebble.Batch, key []byte, n int64) {
	check(b.Set(key, le.AppendUint64(nil, uint64(n)), nil))
}

func counter(r pebble.Reader, key []byte) int64 {
	value, closer, err := r.Get(key)
	check(err)
	defer closer.Close()
	return int64(le.Uint64(value))
}

func (p barePebble) load(realms []int32) {
	for _, realm := range realms {
		b := p.db.NewBatch()
		for player := realm * players; player < (realm+1)*players; player++ {
			for item := range int32(items) {
				setCounter(b, fieldKey(player, item), startStock)
			}
			setCounter(b, fieldKey(player, goldField), startGold)
			check(b.Set(fieldKey(player, receiptField), make([]byte, receiptLen), nil))
		}
		check(b.Commit(pebble.NoSync))
	}
	check(p.db.Flush())
}

func (p barePebble) connect() (func([]trade), func()) {
	return func(trades []trade) {
		b := p.db.NewIndexedBatch()
		defer b.Close()
		for i := range trades {
			trades[i].outcome = runOnPebble(b, &trades[i])
		}
		check(b.Commit(pebble.Sync))
	}, func() {}
}

func runOnPebble(b *pebble.Batch, t *trade) byte {
	id := append([]byte{'i'}, t.id[:]...)
	if seen, closer, err := b.Get(id); !errors.Is(err, pebble.ErrNotFound) {
		check(err)
		defer closer.Close()
		return seen[0]
	}
	purse, shelf := fieldKey(t.buyer, goldField), fieldKey(t.seller, t.item)
	outcome := done
	switch gold, stock := counter(b, purse), counter(b, shelf); {
	case stock < 1:
		outcome = noStock
	case gold < int64(t.price):
		outcome = noGold
	default:
		till, bag := fieldKey(t.seller, goldField), fieldKey(t.buyer, t.item)
		setCounter(b, purse, gold-int64(t.price))
		setCounter(b, shelf, stock-1)
		setCounter(b, till, counter(b, till)+int64(t.price))
		setCounter(b, bag, counter(b, bag)+1)
		check(b.Set(fieldKey(t.buyer, receiptField), t.receipt[:], nil))
	}
	check(b.Set(id, []byte{outcome}, nil))
	return outcome
}

func (p barePebble) audit(_ []int32, t *totals) {
	it := must(p.db.NewIter(nil))
	defer it.Close()
	for it.First(); it.Valid(); it.Next() {
		switch key := it.Key(); {
		case key[0] == 'i':
			t.ids++
		case key[len(key)-1] == '0'+goldField:
			t.players++
			t.gold += int64(le.Uint64(it.Value()))
		case key[len(key)-1] != '0'+receiptField:
			t.stock[key[len(key)-1]-'0'] += int64(le.Uint64(it.Value()))
		}
	}
}
