package bench

import (
	"bytes"
	"fmt"
	"strconv"
	"strings"
	"sync"

	"example.com/catena"
)

// itemKeyPrefix follows the player's prefix in a key that comes and goes. The rest is the seed of the trade that created it.
const itemKeyPrefix = "own/"

// itemKeys is what the applied trades have left of those keys. It is safe for concurrent use.
type itemKeys struct {
	world   *world
	players []ownedKeys
}

type ownedKeys struct {
	mutex sync.Mutex
	// spare has the seeds of those that no trade has set out to delete.
	spare []uint64
	// digest is the exclusive or of the seeds of all.
	digest uint64
}

func newItemKeys(w *world) *itemKeys {
	return &itemKeys{w, make([]ownedKeys, len(w.partitions)*len(w.keys))}
}

// lock returns a player's keys, for the caller to unlock.
func (k *itemKeys) lock(realm, player int) *ownedKeys {
	o := &k.players[realm*len(k.world.keys)+player]
	o.mutex.Lock()
	return o
}

// plan has a trade create a key for its buyer, and delete one if the buyer has any.
func (k *itemKeys) plan(t *trade) {
	o := k.lock(t.realm, t.buyer)
	defer o.mutex.Unlock()
	if t.created = t.receiptSeed | 1; len(o.spare) > 0 {
		t.deleted, o.spare = o.spare[len(o.spare)-1], o.spare[:len(o.spare)-1]
	}
}

// enter notes a key that exists, and one that no longer does unless deleted is zero.
func (k *itemKeys) enter(realm, player int, created, deleted uint64) {
	o := k.lock(realm, player)
	defer o.mutex.Unlock()
	o.spare, o.digest = append(o.spare, created), o.digest^created^deleted
}

// check is given the digest of each player's keys, as they were read with no call in flight.
func (k *itemKeys) check(realm int, found map[int]uint64) error {
	for player := range k.world.keys {
		o := k.lock(realm, player)
		want := o.digest
		if o.mutex.Unlock(); found[player] != want {
			return fmt.Errorf("the keys under %s are not those that the acknowledged trades leave", k.world.prefixOf(player)+itemKeyPrefix)
		}
	}
	return nil
}

func (w *world) itemKey(player int, seed uint64) string {
	return w.prefixOf(player) + itemKeyPrefix + strconv.FormatUint(seed, 36)
}

// parseItemKey reports whether an item is such a key, with the value that its trade gave it.
func (w *world) parseItemKey(item *catena.Item) (player int, seed uint64, ok bool) {
	number, name, found := strings.Cut(strings.TrimPrefix(item.Key, playerPrefix), "/"+itemKeyPrefix)
	if !found {
		return 0, 0, false
	}
	// A name that does not parse differs from the one that is built again.
	player, _ = strconv.Atoi(number)
	seed, _ = strconv.ParseUint(name, 36, 64)
	var r receipt
	return player, seed, player >= 0 && player < len(w.keys) && item.Key == w.itemKey(player, seed) && bytes.Equal(item.Bytes, r.fill(seed))
}

// addItemKeys adds what plan has chosen to the caller's transaction.
func (c *caller) addItemKeys(t *trade) {
	created := c.world.itemKey(t.buyer, t.created)
	c.txn.Require(catena.Absent(created)).Put(created, c.receipt.fill(t.created))
	if t.deleted != 0 {
		c.txn.Delete(c.world.itemKey(t.buyer, t.deleted))
	}
}
