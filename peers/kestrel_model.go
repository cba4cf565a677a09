package main

import (
	"bytes"
	"fmt"
	"hash/maphash"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
)

// Kestrel's shape, with the defaults of `catena bench kestrel --lasting-saves`.
const (
	kestrelPlayers     = 100 // per realm
	onlinePlayers      = 50
	inventoryRows      = 100
	inventoryValueSize = 200
	saveSize           = 52_000
	largestSave        = 1 << 20
	realmSkew          = 0.8

	stampSize   = 8
	noiseStarts = 64 << 20
)

// A history has the digests of a value's latest writes, so that a read can be
// checked while writes are in flight. One goroutine at a time writes the value.
type history struct {
	mutex sync.Mutex
	// Writes are numbered from 1. The last one that was sent may not be acknowledged yet.
	sent, acknowledged int
	digests            [8]uint64
}

func (h *history) send(digest uint64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.sent++
	h.digests[h.sent%len(h.digests)] = digest
}

func (h *history) acknowledge() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.acknowledged = h.sent
}

// floor is the oldest write that a read may find, if it is sent now.
func (h *history) floor() int {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.acknowledged
}

// allows gives the benefit of the doubt to a read so slow that its floor is forgotten.
func (h *history) allows(floor int, digest uint64) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for write := floor; write <= h.sent; write++ {
		if h.digests[write%len(h.digests)] == digest {
			return true
		}
	}
	return h.sent-floor >= len(h.digests)
}

// A player is what the peer should hold. Only the player's lane changes record, and only who has set saving changes overwrites.
type player struct {
	record            record
	gold, whole, save history
	overwrites        int
	saving            atomic.Bool
	// extraBytes is by how much the last save exceeds saveSize.
	extraBytes atomic.Int64
}

// A model is what the driver knows of Kestrel's data. Players are indexed by key.
type model struct {
	players []player
	// presence is indexed by realm.
	presence []presence
	// Inventories and saves are stretches of noise, whose start depends on their owner.
	noise []byte
	seed  maphash.Seed
}

func newModel() *model {
	m := &model{
		players: make([]player, realms*kestrelPlayers), presence: make([]presence, realms),
		noise: make([]byte, noiseStarts+largestSave), seed: maphash.MakeSeed(),
	}
	must(rand.NewChaCha8([32]byte{}).Read(m.noise))
	for realm := range m.presence {
		m.presence[realm].start(int32(realm))
	}
	for k := range m.players {
		p := &m.players[k]
		p.record = newRecord()
		copy(p.record[walletLen:], m.stretch(int32(k), 0))
		m.sendRecord(int32(k))
		p.acknowledgeRecord()
		p.save.send(0)
		p.save.acknowledge()
	}
	return m
}

func (m *model) sendRecord(k int32) {
	p := &m.players[k]
	p.gold.send(uint64(p.record.gold()))
	p.whole.send(maphash.Bytes(m.seed, p.record))
}

func (p *player) acknowledgeRecord() {
	p.gold.acknowledge()
	p.whole.acknowledge()
}

func (m *model) stretch(k int32, variant uint64) []byte {
	return m.noise[maphash.Comparable(m.seed, [2]uint64{uint64(k), variant})%noiseStarts:]
}

func (m *model) inventoryValue(k int32, slot int16) []byte {
	return m.stretch(k, math.MaxUint64)[int(slot)*inventoryValueSize:][:inventoryValueSize]
}

// mixedSize, in a stamp, gives the save a size from 1 KiB to largestSave. Each doubling is equally likely.
const mixedSize = 1 << 63

func (m *model) sizeOf(k int32, stamp uint64) int {
	if stamp&mixedSize == 0 {
		return saveSize
	}
	random := maphash.Comparable(m.seed, [3]uint64{uint64(k), stamp})
	least := uint64(1024) << (random >> 32 % 10)
	return int(least + random%least)
}

// save starts with a stamp, which counts the overwrites.
func (m *model) save(k int32, stamp uint64) []byte {
	size := m.sizeOf(k, stamp)
	return append(le.AppendUint64(make([]byte, 0, size), stamp), m.stretch(k, stamp)[:size-stampSize]...)
}

// A whole player is read as rows. Those of the inventory have the slots from 0.
const (
	recordSlot = -2
	saveSlot   = -1
)

// A reading checks one read of a whole player.
type reading struct {
	model                  *model
	k                      int32
	recordFloor, saveFloor int
	found                  [inventoryRows - recordSlot]bool
}

func (m *model) startReading(k int32) *reading {
	return &reading{model: m, k: k, recordFloor: m.players[k].whole.floor(), saveFloor: m.players[k].save.floor()}
}

func (r *reading) add(slot int16, v []byte) error {
	m, p := r.model, &r.model.players[r.k]
	var sound bool
	switch {
	case slot < recordSlot || slot >= inventoryRows || r.found[slot-recordSlot]:
	case slot == recordSlot:
		sound = p.whole.allows(r.recordFloor, maphash.Bytes(m.seed, v))
	case slot == saveSlot:
		sound = len(v) >= stampSize && p.save.allows(r.saveFloor, le.Uint64(v)) &&
			bytes.Equal(v[stampSize:], m.stretch(r.k, le.Uint64(v))[:m.sizeOf(r.k, le.Uint64(v))-stampSize])
	default:
		sound = bytes.Equal(v, m.inventoryValue(r.k, slot))
	}
	if !sound {
		return fmt.Errorf("player %d has a stale, torn or foreign value in slot %d", r.k, slot)
	}
	r.found[slot-recordSlot] = true
	return nil
}

func (r *reading) finish() error {
	if i := slices.Index(r.found[:], false); i >= 0 {
		return fmt.Errorf("player %d lacks slot %d", r.k, i+recordSlot)
	}
	return nil
}
