package statuspage

import (
	"cmp"
	"fmt"
	"math"
	"net/url"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/admin/heat"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/text/shell"
)

// How many rows a table shows, unless all are asked for.
const (
	mostRows    = 10
	mostChains  = 16
	mostHottest = 10
	mostDisks   = 10
)

// view is what the template shows.
type view struct {
	*admin.Overview
	// Verdict is the headline, and Tone its class.
	Verdict, Tone          string
	Load                   load
	Racks                  []rack
	Shards                 []*shard
	Legend                 []count
	Hottest                []*shard
	HotPartitions, HotKeys []spot
	Troubles               rows[*node]
	Disks                  rows[*admin.Node]
	Joiners                rows[joiner]
	StandIns               int
	Chains                 rows[*shard]
	// Filter says which chains were asked for, if not the usual ones.
	Filter string

	all bool
}

type rows[T any] struct {
	Shown []T
	More  int
}

func limit[T any](v *view, items []T, most int) rows[T] {
	if v.all {
		most = len(items)
	}
	return rows[T]{items[:min(most, len(items))], max(len(items)-most, 0)}
}

type count struct {
	Class, Label string
	Count        int
}

type rate float64

func (r rate) String() string { return humanize.Comma(int64(math.Round(float64(r)))) }

type load struct{ Writes, Reads rate }

func (l *load) add(r admin.ReplicaActivity) {
	l.Writes += rate(r.Writes)
	l.Reads += rate(r.Reads)
}

func (l load) Calls() float64 { return float64(l.Writes + l.Reads) }

type rack struct {
	Name  string
	Up    int
	Nodes []*node
}

type node struct {
	*admin.Node
	// Class is its state, or "silent", "cut" or "draining".
	Class, Trouble string
}

func isAway(class string) bool { return class == "down" || class == "stalled" || class == "silent" }

type shard struct {
	*admin.Shard
	load
	Class string
	Chain []link
	// bytes is the size of the largest copy.
	bytes int64
}

func (s *shard) Size() string { return humanize.IBytes(uint64(s.bytes)) }

// spot is a hot partition or key.
type spot struct {
	Partition, Key string
	Shard          cluster.ShardID
	Calls          rate
}

func (v *view) spots(hot []heat.Spot) (spots []spot) {
	owners := v.Status.Owners()
	for _, s := range hot {
		shard := owners.Locate(cluster.HashOfBytes(s.Partition))
		spots = append(spots, spot{shell.Printable(string(s.Partition)), shell.Printable(string(s.Key)), shard, rate(math.Ceil(s.Calls))})
	}
	return spots
}

// link is a member of a chain. Class is that of the node if it is not up, and else the role.
type link struct {
	Node  cluster.NodeName
	Role  cluster.Role
	Class string
}

type joiner struct {
	Shard    cluster.ShardID
	Node     cluster.NodeName
	Progress string
	// Done of Total entries are copied. Total is zero while that is unknown.
	Done, Total uint64
}

func newView(o *admin.Overview, query url.Values) *view {
	v := &view{Overview: o, all: query.Has("all")}
	v.addShards(v.addNodes())
	v.Disks = limit(v, o.Status.ByRoom(), mostDisks)
	v.HotPartitions, v.HotKeys = v.spots(o.Hot.Partitions), v.spots(o.Hot.Keys)
	v.addJoiners()
	v.addChains(query)
	v.judge()
	return v
}

func (v *view) judge() {
	s := v.Status
	groups := s.ByCondition()
	stuck, changing := s.Split(groups[admin.Unavailable])
	switch {
	case !s.Current:
		v.Verdict, v.Tone = "No word from the membership service", "bad"
	case len(stuck) > 0:
		v.Verdict, v.Tone = "Some shards take no writes", "bad"
	case s.Restriction() == cluster.Ceded:
		v.Verdict, v.Tone = "Closed: a standby has taken its place", "bad"
	case s.Restriction().LacksRestore():
		v.Verdict, v.Tone = "Closed until a restore has finished", "bad"
	case s.Restriction() == cluster.Frozen:
		v.Verdict, v.Tone = "Frozen: serving only reads", "warn"
	case s.OutOfRoom() > 0:
		v.Verdict, v.Tone = "Out of disk space", "bad"
	case len(changing) > 0:
		v.Verdict, v.Tone = "Chains are changing", "warn"
	case len(groups[admin.OneRack]) > 0:
		v.Verdict, v.Tone = "Serving, with full copies in one rack", "warn"
	case len(groups[admin.LastCopy])+len(groups[admin.Degraded]) > 0:
		v.Verdict, v.Tone = "Serving, with copies missing", "warn"
	case len(s.NodesWithDisk(cluster.DiskLow)) > 0:
		v.Verdict, v.Tone = "Serving, but low on disk space", "warn"
	case len(s.Crowded()) > 0:
		v.Verdict, v.Tone = "Serving, from too few racks", "note"
	case len(v.Findings()) > 0:
		v.Verdict, v.Tone = "Serving, with all copies", "note"
	default:
		v.Verdict, v.Tone = "All is well", "good"
	}
	labels := [...]string{
		admin.Whole: "whole", admin.Moving: "moving", admin.Degraded: "short of a full copy",
		admin.OneRack: "in one rack", admin.LastCopy: "with one full copy", admin.Unavailable: "unavailable",
	}
	for condition, shards := range groups {
		v.Legend = append(v.Legend, count{admin.Condition(condition).String(), labels[condition], len(shards)})
	}
}

// addNodes returns each node's class.
func (v *view) addNodes() map[cluster.NodeName]string {
	classes := map[cluster.NodeName]string{}
	var troubles []*node
	for _, r := range v.Status.Racks() {
		shown := rack{Name: cmp.Or(r.Name, "(no rack)")}
		for _, n := range r.Nodes {
			described := describeNode(n, v.Activity[n.Name])
			shown.Nodes, classes[n.Name] = append(shown.Nodes, described), described.Class
			if !isAway(described.Class) {
				shown.Up++
			}
			// A rack that is down says it all, and its nodes would bury the rest.
			if described.Trouble != "" && (r.Down < len(r.Nodes) || r.Down == 1) {
				troubles = append(troubles, described)
			}
		}
		v.Racks = append(v.Racks, shown)
	}
	order := []string{"stalled", "silent", "down", "cut", "slow", "draining", "up"}
	slices.SortStableFunc(troubles, func(a, b *node) int { return slices.Index(order, a.Class) - slices.Index(order, b.Class) })
	v.Troubles = limit(v, troubles, mostRows)
	return classes
}

// describeNode takes a node's own word on its disk, which holds even while the service is away.
func describeNode(n *admin.Node, a *admin.Activity) *node {
	switch {
	case a != nil && a.DiskWait >= cluster.Stall:
		return &node{n, "stalled", fmt.Sprintf("its disk has not answered for %v", a.DiskWait.Round(100*time.Millisecond))}
	case n.State != cluster.NodeUp:
		return &node{n, string(n.State), cmp.Or(n.Problem, "the newest map says so")}
	case a == nil:
		return &node{n, "silent", "it did not answer this page in time"}
	case len(a.Cut) > 0:
		return &node{n, "cut", "it cannot hear " + admin.Some(a.Cut)}
	case n.Draining:
		return &node{n, "draining", cmp.Or(n.Obstacle, n.Problem)}
	}
	return &node{n, "up", cmp.Or(n.Obstacle, n.Problem)}
}

func (v *view) addShards(nodeClasses map[cluster.NodeName]string) {
	for i := range v.Status.Shards {
		s := &shard{Shard: &v.Status.Shards[i]}
		s.Class = s.Condition(v.Status.Settings.Replicas).String()
		for _, m := range s.Members {
			l := link{m.Node, m.Role(), string(m.Role())}
			if class := nodeClasses[m.Node]; isAway(class) {
				l.Class = class
			}
			s.Chain = append(s.Chain, l)
		}
		v.Shards = append(v.Shards, s)
	}
	for _, a := range v.Activity {
		for _, r := range a.Replicas {
			if int(r.Shard) < len(v.Shards) {
				s := v.Shards[r.Shard]
				s.bytes = max(s.bytes, r.Bytes)
				s.add(r)
				v.Load.add(r)
			}
		}
	}
	busy := slices.DeleteFunc(slices.Clone(v.Shards), func(s *shard) bool { return s.Calls() == 0 })
	slices.SortStableFunc(busy, func(a, b *shard) int { return cmp.Compare(b.Calls(), a.Calls()) })
	v.Hottest = busy[:min(len(busy), mostHottest)]
}

// addJoiners only counts the stand-ins, which copy nothing and so have no progress.
func (v *view) addJoiners() {
	var joiners []joiner
	for _, s := range v.Shards {
		for _, l := range s.Chain {
			switch l.Role {
			case cluster.StandIn:
				v.StandIns++
			case cluster.Joiner:
				r := v.Replica(l.Node, s.ID)
				j := joiner{Shard: s.ID, Node: l.Node, Progress: r.Progress()}
				if r != nil && !r.Copying {
					j.Total = max(r.MostMissing, 1)
					j.Done = j.Total - r.Missing
				}
				joiners = append(joiners, j)
			}
		}
	}
	v.Joiners = limit(v, joiners, mostRows)
}

func (v *view) addChains(query url.Values) {
	chains := slices.Clone(v.Shards)
	switch name, id := query.Get("node"), query.Get("shard"); {
	case name != "":
		v.Filter = "of " + name
		v.Chains.Shown = slices.DeleteFunc(chains, func(s *shard) bool {
			return !slices.Contains(s.WaitsFor, cluster.NodeName(name)) &&
				!slices.ContainsFunc(s.Chain, func(l link) bool { return string(l.Node) == name })
		})
	case id != "":
		v.Filter = "of shard " + id
		v.Chains.Shown = slices.DeleteFunc(chains, func(s *shard) bool { return fmt.Sprint(s.ID) != id })
	default:
		replicas := v.Status.Settings.Replicas
		slices.SortStableFunc(chains, func(a, b *shard) int {
			return cmp.Or(cmp.Compare(b.Condition(replicas), a.Condition(replicas)), cmp.Compare(min(len(b.Problem), 1), min(len(a.Problem), 1)))
		})
		v.Chains = limit(v, chains, mostChains)
	}
}
