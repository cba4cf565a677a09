package cluster

import "slices"

// Role is what a member holds.
type Role string

// The roles. A stand-in is a joiner that leaves its gap open for now.
const (
	Full    Role = "full"
	Joiner  Role = "joiner"
	StandIn Role = "stand-in"
)

// Member is a peer's place in a chain.
type Member struct {
	Peer
	Role Role `json:"role"`
}

// Config is all that the membership service has to say about one shard. It
// states a condition rather than an event, so a node needs only the newest one
// and may get it many times. Within an epoch Members never changes; Open,
// Recovery and the orders to other nodes may be filled in later.
type Config struct {
	Shard ShardID `json:"shard"`
	// Epoch is zero until the shard is first placed.
	Epoch Epoch `json:"epoch"`
	// Members lists the full members, head first, and then the joiners. It is
	// empty while the shard is sealed.
	Members []Member `json:"members,omitempty"`
	// Open is set once the service has recorded that the epoch may commit.
	Open bool `json:"open,omitempty"`
	// Follows is the last epoch before this one that opened, or zero if none is known.
	Follows Epoch `json:"follows,omitzero"`
	// Era is the one in which the head issues versions. It rises when a history may have been lost.
	Era Era `json:"era,omitzero"`
	// LostIn is the last era that began with a forced recovery, from level 2 on.
	LostIn Era `json:"lost_in,omitzero"`
	// ForkedIn is the last of those in which another history may have been given up. Its commits can be older than the last one that has survived.
	ForkedIn Era `json:"forked_in,omitzero"`
	// Origin is the epoch from which heads count the versions that they skip, or zero before any rebuild.
	Origin Epoch `json:"origin,omitzero"`
	// Switches is the most freezes and thaws that a head has shown, or zero if that is not known. LastFrozen says
	// that the last was a freeze. Both outlast the data, and a head whose data has fewer commits them again.
	Switches   uint64 `json:"switches,omitzero"`
	LastFrozen bool   `json:"last_frozen,omitempty"`
	// Cessions are all that the service knows of, from any shard. The shard serves no call until its data has them too.
	Cessions Cessions `json:"cessions,omitempty"`
	// Feed is what a head last reported of the change feed, and FeedIn was LostIn then. They need level 4.
	Feed   FeedSettings `json:"feed,omitzero"`
	FeedIn Era          `json:"feed_in,omitzero"`
	// Ranges is the shard's range table, as a head last reported it.
	Ranges RangeTable `json:"ranges,omitempty"`
	// ForfeitsSeen is the newest word in Report.Forfeited whose rows an operator has let the shard erase. It needs level 4.
	ForfeitsSeen uint64 `json:"forfeits_seen,omitzero"`
	// Count is the number of shards, added ones included. It is zero until ranges may move.
	Count int `json:"count,omitzero"`
	// Doubt is the last epoch since then at which the shard may have lost entries, and with them the end of its ownership of a range.
	Doubt Epoch `json:"doubt,omitzero"`
	// Spell is the last that a head has reported, if ranges may change hands in it. SpellIn is the epoch of that report.
	Spell   Spell `json:"spell,omitzero"`
	SpellIn Epoch `json:"spell_in,omitzero"`
	// Recovery is set when Epoch is a seal.
	Recovery *Recovery `json:"recovery,omitempty"`
	// Drop orders these runs to erase their copy once a full one has answered them, unless they have seen a later epoch.
	Drop []Peer `json:"drop,omitempty"`
	// Discard is like Drop, but on an operator's word, so it overrules an alarm.
	Discard []Peer `json:"discard,omitempty"`
	// Late lists the nodes whose copies may have writes that a recovery left out. They must report their holdings.
	Late []NodeName `json:"late,omitempty"`
	// SetAside has orders for some of those.
	SetAside []Aside `json:"set_aside,omitempty"`
}

// EndlessDoubt is a Config.Doubt that no survey ends. A node gives it to its own replica, on the word of a halted service.
const EndlessDoubt = ^Epoch(0)

// Spell counts how often a head has begun or ceased to take part in moves. It gives or takes no range before the service has
// recorded the beginning, and the service records the end with a commit point. So no change of owner can be lost unnoticed.
type Spell uint64

// Moving reports whether ranges may change hands.
func (s Spell) Moving() bool { return s%2 == 1 }

// Aside orders a run to copy the logged entries after a number to a file of their own, which it never removes.
type Aside struct {
	Peer
	After Seq `json:"after"`
}

// Recovery is the state of a sealed shard.
type Recovery struct {
	// Asked lists the nodes that must report their holdings under this seal.
	Asked []NodeName `json:"asked"`
	// Assembly is set once, when enough reports are in.
	Assembly *Assembly `json:"assembly,omitempty"`
}

// Assembly orders one peer to gather a gapless copy up to End.
type Assembly struct {
	Assembler Peer       `json:"assembler"`
	Table     EpochTable `json:"table"`
	End       Position   `json:"end"`
	// Sources are the reporters, which may hold pieces.
	Sources []Peer `json:"sources"`
}

// History returns the table of the assembled copy. The seal's number owns what
// follows the end. It never has an entry, so nothing beyond the end is on the table.
func (a *Assembly) History(seal Epoch) EpochTable {
	return a.Table.Branch(Position{Epoch: seal, Seq: a.End.Seq + 1})
}

// Index returns p's place in the chain, or -1.
func (c *Config) Index(p Peer) int {
	return slices.IndexFunc(c.Members, func(m Member) bool { return m.Peer == p })
}

// FullMembers returns the full members, from the head to the tail.
func (c *Config) FullMembers() []Member {
	n := 0
	for n < len(c.Members) && c.Members[n].Role == Full {
		n++
	}
	return c.Members[:n]
}

// Whole reports whether the epoch is open, with that many replicas or more, all of them full.
func (c *Config) Whole(replicas int) bool {
	return c.Open && len(c.Members) >= replicas && len(c.FullMembers()) == len(c.Members)
}

// Asks reports whether the node must report its holdings.
func (c *Config) Asks(node NodeName) bool {
	return slices.Contains(c.Late, node) || c.Recovery != nil && slices.Contains(c.Recovery.Asked, node)
}

// Names reports whether p has something to do: as a member, to drop its copy, or to report its holdings.
func (c *Config) Names(p Peer) bool {
	return c.Index(p) >= 0 || slices.Contains(c.Drop, p) || c.Asks(p.Node)
}
