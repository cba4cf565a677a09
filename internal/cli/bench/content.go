package bench

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"

	"github.com/zeebo/xxh3"
)

const (
	inventoryValueSize = 200
	stampSize          = 8
	// noiseStarts is so many that the values in one file seldom overlap, which leaves a compressor nothing to find.
	noiseStarts = 64 << 20
)

// stamp names one write of a player's save. Its upper half counts the
// overwrites before it, with itself, and its lower half is random.
type stamp uint64

// mixedSize, in a stamp, says that the save's size follows from the random half.
const mixedSize stamp = 1 << 63

func newStamp(overwrites uint32) stamp { return stamp(overwrites)<<32 | stamp(rand.Uint32()) }

func (s stamp) overwrites() uint32 { return uint32(s &^ mixedSize >> 32) }

// content makes inventories and saves. Each is a stretch of random bytes whose
// start depends on its owner, so that making or checking one costs one pass over it.
// All follows from the partitions' prefix, so a later run can check an earlier one's data.
type content struct {
	seed                uint64
	noise               []byte
	inventory, saveSize int
}

func newContent(prefix string, k *Kestrel) *content {
	c := &content{seed: xxh3.HashString(prefix), inventory: k.Inventory, saveSize: k.SaveSize}
	c.noise = make([]byte, noiseStarts+max(k.SaveSize, largestSave, k.Inventory*inventoryValueSize))
	_, _ = rand.NewChaCha8([32]byte{}).Read(c.noise) // it never fails
	return c
}

func (c *content) stretch(realm, player int, variant uint64, size int) []byte {
	var name [16]byte
	binary.LittleEndian.PutUint32(name[0:], uint32(realm))
	binary.LittleEndian.PutUint32(name[4:], uint32(player))
	binary.LittleEndian.PutUint64(name[8:], variant)
	return c.noise[xxh3.HashSeed(name[:], c.seed)%noiseStarts:][:size]
}

// inventoryValue returns what one of a player's inventory keys holds.
func (c *content) inventoryValue(realm, player, field int) []byte {
	const noStamp = ^uint64(0)
	all := c.stretch(realm, player, noStamp, c.inventory*inventoryValueSize)
	return all[(field-firstInventoryField)*inventoryValueSize:][:inventoryValueSize]
}

func (c *content) sizeOf(s stamp) int {
	if s&mixedSize == 0 {
		return c.saveSize
	}
	// Whole numbers keep the size the same on every machine. Each doubling is equally likely.
	const doublings = 10
	least := smallestSave << (int(uint32(s)>>20) % doublings)
	return least + int(uint32(s))%least
}

func (c *content) appendSave(to []byte, realm, player int, s stamp) []byte {
	return append(binary.LittleEndian.AppendUint64(to, uint64(s)), c.stretch(realm, player, uint64(s), c.sizeOf(s)-stampSize)...)
}

// stampOf reports whether value is one whole save of this player, and which.
func (c *content) stampOf(value []byte, realm, player int) (stamp, bool) {
	if len(value) < stampSize {
		return 0, false
	}
	s := binary.LittleEndian.Uint64(value)
	return stamp(s), bytes.Equal(value[stampSize:], c.stretch(realm, player, s, c.sizeOf(stamp(s))-stampSize))
}
