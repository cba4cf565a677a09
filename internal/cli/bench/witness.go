package bench

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"

	"github.com/zeebo/xxh3"

	"example.com/catena"
	"example.com/catena/internal/base/cpu/prefetch"
)

// witness checks reads while writes are in flight. For each key that changes,
// it keeps the newest version that any answer has shown, with a digest of its
// value. A read must find at least the version that was known when it was sent,
// and two answers about one version must agree, whichever comes first.
// It is safe for concurrent use.
type witness struct {
	world   *world
	content *content
	players []sightings
}

// changingFields are those up to the save. An inventory never changes.
const changingFields = saveField + 1

// floors are the versions of a player's keys that a read must not fall below.
type floors [changingFields]catena.Version

// sightings is what is known of one player.
type sightings struct {
	mutex  sync.Mutex
	newest [changingFields]sighting
	// overwrites counts the saves that were acknowledged after the load.
	overwrites uint32
	// saveInDoubt says that a save had an unknown outcome, so a newer version may turn up.
	saveInDoubt bool
	// lastSave is the newest version that a save was acknowledged with.
	lastSave catena.Version
}

type sighting struct {
	version catena.Version
	digest  uint64
}

func (s *sightings) versions() (f floors) {
	for field := range f {
		f[field] = s.newest[field].version
	}
	return f
}

func newWitness(w *world, c *content) *witness {
	return &witness{w, c, make([]sightings, len(w.partitions)*len(w.keys))}
}

func (w *witness) of(realm, player int) *sightings { return &w.players[realm*len(w.world.keys)+player] }

// expect prefetches what is known of a player's gold and of some other fields.
func (w *witness) expect(realm, player int, others ...int) {
	s := w.of(realm, player)
	prefetch.Write(&s.mutex)
	prefetch.Write(&s.newest[goldField])
	for _, field := range others {
		prefetch.Write(&s.newest[field])
	}
}

// lock returns a player's sightings, for the caller to unlock.
func (w *witness) lock(realm, player int) *sightings {
	s := w.of(realm, player)
	s.mutex.Lock()
	return s
}

func (w *witness) floors(realm, player int) floors {
	s := w.lock(realm, player)
	defer s.mutex.Unlock()
	return s.versions()
}

func (w *witness) floor(realm, player, field int) catena.Version {
	s := w.lock(realm, player)
	defer s.mutex.Unlock()
	return s.newest[field].version
}

func (w *witness) see(realm, player, field int, version catena.Version, digest uint64) error {
	s := w.lock(realm, player)
	defer s.mutex.Unlock()
	switch known := &s.newest[field]; {
	case version > known.version:
		*known = sighting{version, digest}
	case version == known.version && digest != known.digest:
		return fmt.Errorf("%s had two values at version %d", w.world.key(player, field), version)
	}
	return nil
}

// read checks a value that a read found.
func (w *witness) read(realm, player, field int, v *catena.Value, least *floors) error {
	digest, sound := w.digest(realm, player, field, v)
	switch {
	case !sound:
		return fmt.Errorf("%s holds a value that was never written to it", w.world.key(player, field))
	case field >= changingFields:
		return nil
	case v.Version < least[field]:
		return fmt.Errorf("a read of %s was stale: it found version %d after version %d was known", w.world.key(player, field), v.Version, least[field])
	}
	return w.see(realm, player, field, v.Version, digest)
}

// digest also reports whether the key could ever hold the value.
func (w *witness) digest(realm, player, field int, v *catena.Value) (digest uint64, sound bool) {
	switch {
	case field < counters:
		return uint64(v.Counter), v.Kind == catena.Counter && v.Counter >= 0
	case field == receiptField:
		return xxh3.Hash(v.Bytes), len(v.Bytes) == receiptSize
	case field == saveField:
		s, whole := w.content.stampOf(v.Bytes, realm, player)
		return uint64(s), whole
	}
	return 0, bytes.Equal(v.Bytes, w.content.inventoryValue(realm, player, field))
}

// traded notes an applied trade, with the new balances that its answer gave. The version is that of the home's keys alone.
func (w *witness) traded(t *trade, version catena.Version, balances []int64) error {
	type key struct{ player, field int }
	const elsewhere = -1
	changed := []key{{t.buyer, goldField}, {t.seller, goldField}, {t.seller, t.item}, {t.buyer, t.item}}
	switch {
	case t.house == HouseAuction:
		return nil
	case t.away != 0:
		changed = []key{{t.buyer, goldField}, {elsewhere, t.item}, {t.buyer, t.item}}
	}
	if len(balances) != len(changed) {
		return fmt.Errorf("the trade %v was answered with %d balances instead of %d", t.id, len(balances), len(changed))
	}
	for i, c := range changed {
		if c.player == elsewhere {
			continue
		}
		if err := w.see(t.realm, c.player, c.field, version, uint64(balances[i])); err != nil {
			return err
		}
	}
	var r receipt
	return w.see(t.realm, t.buyer, receiptField, version, xxh3.Hash(r.fill(t.receiptSeed)))
}

// loaded notes a player that was created with this receipt and save.
func (w *witness) loaded(realm, player int, version catena.Version, receipt []byte, save stamp) {
	s := w.lock(realm, player)
	defer s.mutex.Unlock()
	for field := range s.newest {
		s.newest[field] = sighting{version, uint64(startValue(field))}
	}
	s.newest[receiptField].digest, s.newest[saveField].digest, s.lastSave = xxh3.Hash(receipt), uint64(save), version
}

// adoptSave takes the save that was last seen as acknowledged to an earlier run.
func (w *witness) adoptSave(realm, player int) {
	s := w.lock(realm, player)
	defer s.mutex.Unlock()
	s.lastSave, s.overwrites = s.newest[saveField].version, stamp(s.newest[saveField].digest).overwrites()
}

func (w *witness) nextStamp(realm, player int) stamp {
	s := w.lock(realm, player)
	defer s.mutex.Unlock()
	return newStamp(s.overwrites + 1)
}

// saved notes how a save ended.
func (w *witness) saved(realm, player int, written stamp, version catena.Version, outcome error) error {
	if outcome == nil {
		s := w.lock(realm, player)
		s.overwrites, s.lastSave = s.overwrites+1, max(s.lastSave, version)
		s.mutex.Unlock()
		return w.see(realm, player, saveField, version, uint64(written))
	}
	switch {
	case errors.Is(outcome, catena.ErrRetryable):
	case errors.Is(outcome, catena.ErrUnknown), errors.Is(outcome, catena.ErrTooOld):
		s := w.lock(realm, player)
		s.saveInDoubt = true
		s.mutex.Unlock()
	default:
		return fmt.Errorf("the save %s had no cause to fail: %w", w.world.key(player, saveField), outcome)
	}
	return nil
}

// audit checks a value that was read with no call in flight.
func (w *witness) audit(realm, player, field int, v *catena.Value) error {
	s := w.lock(realm, player)
	least, lastSave, inDoubt := s.versions(), s.lastSave, s.saveInDoubt
	s.mutex.Unlock()
	if field == saveField && lastSave != 0 && v.Version > lastSave && !inDoubt {
		return fmt.Errorf("%s has version %d, but the last save that was applied has %d", w.world.key(player, field), v.Version, lastSave)
	}
	return w.read(realm, player, field, v, &least)
}

// overwrites returns how often the saves have been overwritten: in all, and the one that was least often.
func (w *witness) overwrites() (total int64, fewest uint32) {
	fewest = math.MaxUint32
	for i := range w.players {
		s := &w.players[i]
		s.mutex.Lock()
		total, fewest = total+int64(s.overwrites), min(fewest, s.overwrites)
		s.mutex.Unlock()
	}
	return total, fewest
}

// extraBytes returns by how much the saves exceed their size at the load, in all.
func (w *witness) extraBytes() (extra int64) {
	for i := range w.players {
		s := &w.players[i]
		s.mutex.Lock()
		extra += int64(w.content.sizeOf(stamp(s.newest[saveField].digest)) - w.content.saveSize)
		s.mutex.Unlock()
	}
	return extra
}

// youngerThan returns, in random order, the players whose saves have been
// overwritten fewer times than this. Each is realm*players + player.
func (w *witness) youngerThan(overwrites int) (young []int) {
	for i := range w.players {
		s := &w.players[i]
		s.mutex.Lock()
		if int(s.overwrites) < overwrites {
			young = append(young, i)
		}
		s.mutex.Unlock()
	}
	rand.Shuffle(len(young), func(i, j int) { young[i], young[j] = young[j], young[i] })
	return young
}
