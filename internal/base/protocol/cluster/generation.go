package cluster

import (
	"fmt"
	"slices"
)

// Generation counts the rebuilds of a cluster's membership service. Each
// generation has its own range of epochs and of map versions, above those of all
// earlier ones, so whatever orders epochs or versions also orders generations.
type Generation uint64

// generationSpan is decimal, so that people can read both parts of a number.
// JSON's numbers hold 9,000 generations exactly.
const generationSpan = 1_000_000_000_000

// FirstVersion is the version of the generation's first map.
func (g Generation) FirstVersion() MapVersion { return MapVersion(g)*generationSpan + 1 }

// Generation returns the generation that the epoch belongs to.
func (e Epoch) Generation() Generation { return Generation(e / generationSpan) }

// Generation returns the generation that the version belongs to.
func (v MapVersion) Generation() Generation { return Generation(v / generationSpan) }

// Binding names a cluster and the generation of its membership service. A node
// stores it before it acts on a map, and refuses the maps of earlier generations.
type Binding struct {
	// Cluster is empty in a node that has never had a map.
	Cluster ID `json:"cluster"`
	// Settings is zero in a folder that only release 0.2.0 has used.
	Settings   Settings   `json:"settings,omitzero"`
	Generation Generation `json:"generation,omitzero"`
	// Rebuild is drawn by the rebuild that began the generation. Two rebuilds that
	// heard different nodes can take the same generation, and this tells them apart.
	Rebuild uint32 `json:"rebuild,omitzero"`
}

// A rebuild's epochs begin at one of epochStarts places in its generation, epochStride apart. The last leaves 100 billion epochs.
const epochStarts, epochStride = 900_000_000, 1000

// FirstEpoch is the seal with which the rebuild begins each shard. Its place follows from the
// rebuild's random number, so two rebuilds of one generation do not give one position to two entries.
func (b Binding) FirstEpoch() Epoch {
	return Epoch(b.Generation)*generationSpan + Epoch(b.Rebuild%epochStarts)*epochStride + 1
}

// Origins has the first epoch of each earlier rebuild that a folder has followed.
type Origins []Epoch

// After returns the origins of a folder that goes from one binding to the next.
func (o Origins) After(old, next Binding) Origins {
	if old.Generation == 0 || old.Generation == next.Generation {
		return o
	}
	return append(slices.Clip(o), old.FirstEpoch())
}

// Part reports whether two epochs are of two rebuilds that took one generation, as the origin of the higher shows.
func (o Origins) Part(low, high Epoch) bool {
	between := func(origin Epoch) bool { return low < origin && origin <= high }
	return low.Generation() == high.Generation() && slices.ContainsFunc(o, between)
}

// Allows says why a folder that has b must refuse the maps of a service that has next.
func (b Binding) Allows(next Binding) error {
	switch {
	case b.Cluster != "" && b.Cluster != next.Cluster:
		return fmt.Errorf("this node's folder belongs to cluster %q, not to %q", b.Cluster, next.Cluster)
	case next.Generation < b.Generation || next.Generation == b.Generation && next.Rebuild != b.Rebuild:
		return fmt.Errorf("this node follows a rebuilt membership service, of generation %d, and refuses any other", b.Generation)
	}
	return nil
}
