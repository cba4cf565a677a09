package admin

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/dustin/go-humanize"

	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/base/protocol/cluster"
)

// Disk is the disk of a node's data folder, as the node last described it. The zero value is unknown.
type Disk struct {
	State cluster.DiskState `json:"state"`
	Size  uint64            `json:"size_bytes"`
	Free  uint64            `json:"free_bytes"`
	// Room is how much more data the node can take. It is less than Free by what the node must keep for its work.
	Room uint64 `json:"room_bytes"`
}

// Holding is something that takes space on a node's disk.
type Holding struct {
	Holder string `json:"holder"`
	Bytes  int64  `json:"bytes"`
	// Passing says that the space comes back once the holder is done.
	Passing bool `json:"passing,omitempty"`
}

// Size is Bytes for people.
func (h Holding) Size() string { return humanize.IBytes(uint64(h.Bytes)) }

// Holdings returns those of a node that deserve a look: all on a disk that is short of room, and else the passing ones.
func (o *Overview) Holdings(n *Node, all bool) []Holding {
	a := o.Activity[n.Name]
	if a == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(a.Space), func(h Holding) bool { return !all && !h.Passing && n.Disk.State == cluster.DiskOK })
}

// DescribeDisk converts a node's account.
func DescribeDisk(d *cluster.Disk) Disk {
	shown := Disk{State: d.State, Size: uint64(d.Size), Free: uint64(d.Free)}
	if d.State < cluster.DiskFull {
		shown.Room = uint64(max(d.Room, 0))
	}
	return shown
}

// Used is the bytes that are not free.
func (d Disk) Used() uint64 { return d.Size - min(d.Free, d.Size) }

func (d Disk) String() string {
	if d.Size == 0 {
		return "-"
	}
	return fmt.Sprintf("%d%% of %s, room for %s", 100*d.Used()/d.Size, humanize.IBytes(d.Size), humanize.IBytes(d.Room))
}

// NodesWithDisk lists the nodes that are not down and whose disk is in one of the states.
func (s *Status) NodesWithDisk(states ...cluster.DiskState) (names []cluster.NodeName) {
	for _, n := range s.Nodes {
		if n.State != cluster.NodeDown && slices.Contains(states, n.Disk.State) {
			names = append(names, n.Name)
		}
	}
	slices.SortFunc(names, CompareNames)
	return names
}

// ByRoom lists the nodes that have described their disks, the least room first.
func (s *Status) ByRoom() (nodes []*Node) {
	for i := range s.Nodes {
		if n := &s.Nodes[i]; n.Disk.Size > 0 {
			nodes = append(nodes, n)
		}
	}
	slices.SortStableFunc(nodes, func(a, b *Node) int {
		return cmp.Or(cmp.Compare(b.Disk.State, a.Disk.State), cmp.Compare(a.Disk.Room, b.Disk.Room))
	})
	return nodes
}

// OutOfRoom counts the available shards that refuse growing writes, because a member's disk is full.
func (s *Status) OutOfRoom() (shards int) {
	full := map[cluster.NodeName]bool{}
	for _, name := range s.NodesWithDisk(cluster.DiskFull, cluster.DiskOverfull, cluster.DiskExhausted) {
		full[name] = true
	}
	for _, shard := range s.Shards {
		if shard.Available && shard.Access == cluster.Unrestricted && slices.ContainsFunc(shard.Members, func(m Member) bool { return full[m.Node] }) {
			shards++
		}
	}
	return shards
}

// ArchivesBehind lists those that are furthest behind in any shard.
func (s *Status) ArchivesBehind() (archives []changes.ArchiveID) {
	for _, shard := range s.Shards {
		if shard.Backlog {
			archives = append(archives, changes.ArchiveID(shard.Archive))
		}
	}
	slices.Sort(archives)
	return slices.Compact(archives)
}

func (f *findings) disks(s *Status) {
	about := func(state cluster.DiskState, condition, advice string) {
		switch names := s.NodesWithDisk(state); len(names) {
		case 0:
		case 1:
			f.add(fmt.Sprintf("the disk of %s is %s: %s", names[0], condition, advice))
		default:
			f.add(fmt.Sprintf("the disks of %s are %s: %s", Some(names), condition, advice))
		}
	}
	const remedy = "delete data, or add space or a node"
	about(cluster.DiskExhausted, "full, with no reserve left even for deletes", "free some space there")
	about(cluster.DiskOverfull, "so full that deletes of single keys wait for merges", "delete by prefix, or add space or a node")
	about(cluster.DiskFull, "full", remedy)
	about(cluster.DiskLow, "nearly full", remedy)
	if len(s.NodesWithDisk(cluster.DiskLow, cluster.DiskFull, cluster.DiskOverfull, cluster.DiskExhausted)) > 0 {
		for _, archive := range s.ArchivesBehind() {
			f.add(archive.Remedy())
		}
	}
}
