package rows

import (
	"slices"

	"example.com/catena/internal/base/protocol/wire"
)

// Cuts is a set of deleted prefixes of data keys, by partition. A cut hides the
// rows under its prefix whose local version is lower than its own, so deleting a
// prefix touches no row. The zero value is empty.
type Cuts struct{ partitions map[string]*partitionCuts }

// partitionCuts has no map for its first cut, since most partitions have no other and a map would be most of its size.
type partitionCuts struct {
	first  cut
	others map[string]wire.Version
	// lengths has the length of every prefix, in rising order.
	lengths []int
}

// cut is unused if its version is zero.
type cut struct {
	prefix  string
	version wire.Version
}

func (p *partitionCuts) all(yield func(cut) bool) {
	if p.first.version != 0 && !yield(p.first) {
		return
	}
	for prefix, version := range p.others {
		if !yield(cut{prefix, version}) {
			return
		}
	}
}

func (p *partitionCuts) versionOf(prefix []byte) wire.Version {
	if p.first.prefix == string(prefix) {
		return p.first.version
	}
	return p.others[string(prefix)]
}

// Empty reports whether there is no cut.
func (c *Cuts) Empty() bool { return len(c.partitions) == 0 }

// Add records a cut. Versions must not fall from one call to the next.
func (c *Cuts) Add(partition, prefix []byte, version wire.Version) {
	p := c.partitions[string(partition)]
	if p == nil {
		if c.partitions == nil {
			c.partitions = map[string]*partitionCuts{}
		}
		p = &partitionCuts{first: cut{prefix: string(prefix)}}
		c.partitions[string(partition)] = p
	}
	switch {
	case p.first.prefix == string(prefix):
		p.first.version = version
	case p.others == nil:
		p.others = map[string]wire.Version{string(prefix): version}
	default:
		p.others[string(prefix)] = version
	}
	if i, found := slices.BinarySearch(p.lengths, len(prefix)); !found {
		p.lengths = slices.Insert(p.lengths, i, len(prefix))
	}
}

// Hiding returns the shortest prefix whose cut hides a row of this version.
func (c *Cuts) Hiding(partition, name []byte, version wire.Version) (prefix []byte, hidden bool) {
	if c.Empty() {
		return nil, false
	}
	return c.partitions[string(partition)].hiding(name, version)
}

func (c *Cuts) hide(k *Key, version wire.Version) bool {
	if c.Empty() || k.Space != Data {
		return false
	}
	_, hidden := c.Hiding(k.Partition, k.Name, version)
	return hidden
}

func (p *partitionCuts) hiding(name []byte, version wire.Version) ([]byte, bool) {
	if p == nil {
		return nil, false
	}
	for _, n := range p.lengths {
		if n <= len(name) && p.versionOf(name[:n]) > version {
			return name[:n], true
		}
	}
	return nil, false
}

// forget removes the cuts of old, except those that were made again later.
func (c *Cuts) forget(old *Cuts) {
	for partition, gone := range old.partitions {
		p := c.partitions[partition]
		for forgotten := range gone.all {
			if p.first == forgotten {
				p.first.version = 0
			} else if p.others[forgotten.prefix] == forgotten.version {
				delete(p.others, forgotten.prefix)
			}
		}
		if p.first.version == 0 && len(p.others) == 0 {
			delete(c.partitions, partition)
		}
	}
	// A map never shrinks.
	if c.Empty() {
		c.partitions = nil
	}
}
