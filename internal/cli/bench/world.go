package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.com/catena"
)

// A player has one key for each field: the gold, the items and the receipt.
const (
	goldField    = 0
	firstItem    = 1
	items        = 8
	counters     = firstItem + items
	receiptField = counters
	fields       = receiptField + 1

	startGold   = 1_000_000
	startStock  = 1000
	receiptSize = 128

	playerPrefix = "p"
)

var fieldNames = [fields]string{"gold", "item0", "item1", "item2", "item3", "item4", "item5", "item6", "item7", "receipt"}

// startValue is what a counter is loaded with.
func startValue(field int) int64 {
	if field == goldField {
		return startGold
	}
	return startStock
}

// world names the partitions and the keys, so that no call has to build a name.
type world struct {
	prefix     string
	partitions []string
	// keys is indexed by player, and is the same in every realm.
	keys [][fields]string
}

func newWorld(prefix string, realms, players int) *world {
	w := &world{prefix: prefix, partitions: make([]string, realms), keys: make([][fields]string, players)}
	for realm := range w.partitions {
		w.partitions[realm] = prefix + strconv.Itoa(realm)
	}
	for player := range w.keys {
		for field, name := range fieldNames {
			w.keys[player][field] = playerPrefix + strconv.Itoa(player) + "/" + name
		}
	}
	return w
}

// inventory is the range of a player's keys.
func (w *world) inventory(player int) catena.Range {
	return catena.Prefix(strings.TrimSuffix(w.keys[player][goldField], fieldNames[goldField]))
}

// parse undoes the naming of a key.
func (w *world) parse(key string) (player, field int, ok bool) {
	number, name, _ := strings.Cut(strings.TrimPrefix(key, playerPrefix), "/")
	player, err := strconv.Atoi(number)
	field = slices.Index(fieldNames[:], name)
	return player, field, err == nil && player >= 0 && player < len(w.keys) && field >= 0 && w.keys[player][field] == key
}

// playersPerLoad keeps a transaction of the load within the limit on operations.
const playersPerLoad = (catena.MaxOperations - 1) / fields

// Load creates the players.
func (b *Bench) Load(ctx context.Context) error {
	began, realms, players := time.Now(), b.config.Realms, b.config.Players
	b.say("loading %d realms of %d players into the partitions %s*", realms, players, b.world.prefix)
	batches := (players + playersPerLoad - 1) / playersPerLoad
	err := b.inParallel(ctx, "loading", realms*batches, func(ctx context.Context, i int) error {
		first := i / realms * playersPerLoad
		t := b.world.create(i%realms, first, min(first+playersPerLoad, players))
		return persist(ctx, func() error {
			_, err := b.client(i).Commit(ctx, t)
			return err
		})
	})
	if err != nil {
		return fmt.Errorf("load the players: %w", err)
	}
	b.say("loaded in %.1f s", time.Since(began).Seconds())
	return nil
}

func (w *world) create(realm, first, end int) *catena.Txn {
	t := catena.NewTxn(w.partitions[realm]).Require(catena.Absent(w.keys[first][goldField]))
	var r receipt
	for player := first; player < end; player++ {
		for field := range counters {
			t.SetCounter(w.keys[player][field], startValue(field))
		}
		t.Put(w.keys[player][receiptField], r.fill(rand.Uint64()))
	}
	return t
}

// Clean deletes all of the Bench's data.
func (b *Bench) Clean(ctx context.Context) error {
	return b.inParallel(ctx, "cleaning up", b.config.Realms, func(ctx context.Context, realm int) error {
		_, err := b.client(realm).Commit(ctx, catena.NewTxn(b.Partition(realm)).DeletePrefix(""))
		return err
	})
}
