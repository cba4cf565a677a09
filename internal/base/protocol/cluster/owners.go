package cluster

// MaxShards keeps a whole map well inside one frame, and bounds what a bad one can make a process allocate.
const MaxShards = 1 << 14

// Owners names a shard for every hash. With a shard's own table it is the truth about
// what that shard owns. All else that it says, and all that a map's says, is a hint.
type Owners struct {
	// Founders is Settings.Shards. They divide all hashes evenly, in order, and later shards begin with none.
	Founders int
	// Moved overrules that.
	Moved RangeTable
}

// Locate returns the shard of a hash.
func (o Owners) Locate(h Hash) ShardID {
	if i, moved := o.Moved.search(h); moved {
		return o.Moved[i].Shard
	}
	return o.founder(h)
}

// At returns the same shard, with the widest range around h of which the same is known.
func (o Owners) At(h Hash) Ownership {
	at, moved := o.Moved.at(h)
	if !moved {
		at.Shard = o.founder(h)
		at.HashRange = at.Within(HashRange{o.foundingStart(at.Shard), o.foundingStart(at.Shard+1) - 1})
	}
	return at
}

// RangesOf returns a shard's parts of a range, in order.
func (o Owners) RangesOf(shard ShardID, in HashRange) (parts []HashRange) {
	for h := in.First; ; h++ {
		at := o.At(h)
		if at.Shard == shard {
			parts = append(parts, at.Within(in))
		}
		if h = at.Last; h >= in.Last {
			return parts
		}
	}
}

func (o Owners) founder(h Hash) ShardID { return ShardID(uint64(h>>32) * uint64(o.Founders) >> 32) }

// foundingStart wraps around to zero after the last founder.
func (o Owners) foundingStart(shard ShardID) Hash {
	founders := uint64(o.Founders)
	return Hash((uint64(shard)<<32 + founders - 1) / founders << 32)
}

// ShardOf returns where a partition lies in a new cluster of so many shards. To find one, use Map.Locate.
func ShardOf(partition string, founders int) ShardID {
	return Owners{Founders: founders}.Locate(HashOf(partition))
}
