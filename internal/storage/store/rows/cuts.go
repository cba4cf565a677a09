package rows

import (
	"slices"

	"example.com/catena/internal/base/wire"
)

// Cuts is a set of deleted prefixes of data keys, by partition. A cut hides the
// rows under its prefix whose version is lower than its own, so deleting a
// prefix touches no row. The zero value is empty.
type Cuts struct{ partitions map[string]*partitionCuts }

type partitionCuts struct {
	versions map[string]wire.Version
	// lengths has the length of every prefix, in rising order.
	lengths []int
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
		p = &partitionCuts{versions: map[string]wire.Version{}}
		c.partitions[string(partition)] = p
	}
	p.versions[string(prefix)] = version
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

func (p *partitionCuts) hiding(name []byte, version wire.Version) ([]byte, bool) {
	if p == nil {
		return nil, false
	}
	for _, n := range p.lengths {
		if n <= len(name) && p.versions[string(name[:n])] > version {
			return name[:n], true
		}
	}
	return nil, false
}

// forget removes the cuts of old, except those that were made again later.
func (c *Cuts) forget(old *Cuts) {
	for partition, gone := range old.partitions {
		p := c.partitions[partition]
		for prefix, version := range gone.versions {
			if p.versions[prefix] == version {
				delete(p.versions, prefix)
			}
		}
		if len(p.versions) == 0 {
			delete(c.partitions, partition)
		}
	}
}
