package admin

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"example.com/catena/internal/admin/heat"
	"example.com/catena/internal/base/files/quota"
	"example.com/catena/internal/base/parallel"
	"example.com/catena/internal/base/protocol/cluster"
)

const (
	// OverviewPath is where every node and member serves an Overview as JSON.
	OverviewPath = "/v1/overview"
	// ActivityPath is where a node serves its own Activity as JSON.
	ActivityPath = "/internal/v1/activity"

	activityTimeout = 700 * time.Millisecond
	// A question may cost a handshake, and a node that made thousands at once would be taken for failed. So those
	// beyond askedAtOnce are askGap apart, or as much closer as lets them all begin within longestAsking.
	askedAtOnce   = 128
	askGap        = time.Millisecond
	longestAsking = 3 * time.Second

	// An overview has hotOfCluster partitions and keys. Each node gives more, since reads are spread over several.
	hotOfCluster = 10
	HotOfNode    = 3 * hotOfCluster
)

// Overview is a status, with what each node says that it is doing.
type Overview struct {
	Time   time.Time `json:"time"`
	Status *Status   `json:"status"`
	// Activity lacks the nodes that are down or did not answer.
	Activity map[cluster.NodeName]*Activity `json:"activity"`
	Hot      heat.Spots                     `json:"hot,omitzero"`
}

// Activity is what only a node itself knows.
type Activity struct {
	Node cluster.NodeName `json:"node"`
	// DiskWait and Cut are as in cluster.Health.
	DiskWait time.Duration      `json:"disk_wait_ns"`
	Cut      []cluster.NodeName `json:"cut,omitempty"`
	Replicas []ReplicaActivity  `json:"replicas"`
	// Space says what takes the space on its disk, the largest first.
	Space []Holding `json:"space,omitempty"`
	// Memory is its budget in bytes. Release 0.6.0 does not tell.
	Memory uint64 `json:"memory_budget,omitzero"`
	// Hot is moved to the overview's, since not every caller may see all names.
	Hot heat.Spots `json:"hot,omitzero"`
}

// ReplicaActivity describes one copy of a shard.
type ReplicaActivity struct {
	Shard cluster.ShardID `json:"shard"`
	// Member says that the node's present run is in the chain, as far as it knows.
	Member bool `json:"member"`
	// Writes and Reads are the calls that it took in about the last second.
	Writes float64 `json:"writes_per_s"`
	Reads  float64 `json:"reads_per_s"`
	// Bytes is what its database takes on the disk.
	Bytes int64 `json:"bytes"`
	// Missing counts the committed entries that it lacks, and MostMissing is the
	// highest that count has been since it was last zero.
	Missing     uint64 `json:"missing"`
	MostMissing uint64 `json:"most_missing"`
	// Copying is set while it copies a snapshot, of which Copied bytes have arrived.
	Copying bool   `json:"copying"`
	Copied  uint64 `json:"copied_bytes"`
	// Holds is set by a head.
	Holds Holds `json:"holds,omitzero"`
	// Access is the shard's, as far as the replica has applied it.
	Access cluster.Access `json:"access,omitempty"`
}

// Replica returns what a node said of its copy of a shard, or nil.
func (o *Overview) Replica(node cluster.NodeName, shard cluster.ShardID) *ReplicaActivity {
	if a := o.Activity[node]; a != nil {
		for i := range a.Replicas {
			if a.Replicas[i].Shard == shard {
				return &a.Replicas[i]
			}
		}
	}
	return nil
}

// Progress says how far a joiner has come. The replica may be nil.
func (r *ReplicaActivity) Progress() string {
	switch {
	case r == nil:
		return "no news from it"
	case r.Copying:
		return fmt.Sprintf("copying a snapshot, %s so far", humanize.IBytes(r.Copied))
	case r.Missing == 0:
		return "lacks nothing"
	case r.Missing == 1:
		return "lacks 1 entry"
	}
	return fmt.Sprintf("lacks %s entries", humanize.Comma(int64(r.Missing)))
}

// Overview returns the overview of the first address that answers. That of a large cluster is much work, so an idle member is asked first.
func (c *Client) Overview(ctx context.Context) (*Overview, error) {
	o := new(Overview)
	ask := func(address string, id cluster.ID) (bool, error) {
		*o = Overview{}
		// Without a quorum the server may itself spend most of statusTimeout on the members, before it asks the nodes.
		err := c.do(ctx, id, 2*statusTimeout+longestAsking+activityTimeout, http.MethodGet, c.network.URL(address, OverviewPath), nil, o)
		return err == nil, err
	}
	if id, follower := c.idleMember(); follower != "" {
		if answered, _ := ask(follower, id); answered {
			return o, nil
		}
	}
	if err := c.read(ctx, ask); err != nil {
		return nil, fmt.Errorf("get the cluster's overview: %w", err)
	}
	if o.Status != nil {
		c.learn(o.Status)
	}
	return o, nil
}

// Gather asks the status's nodes for their activity, side by side. It needs the node role.
func (c *Client) Gather(ctx context.Context, s *Status) *Overview {
	answers := make([]Activity, len(s.Nodes))
	gap := min(askGap, longestAsking/time.Duration(len(s.Nodes)+1))
	began := time.Now()
	ctx, cancel := context.WithTimeout(ctx, activityTimeout+gap*time.Duration(max(len(s.Nodes)-askedAtOnce, 0)))
	defer cancel()
	// A node that does not answer is left out, so no task fails.
	_ = parallel.Do(ctx, len(s.Nodes), quota.OpenFiles().Questions(), func(ctx context.Context, i int) error {
		n := s.Nodes[i]
		if n.State == cluster.NodeDown && s.Current {
			return nil
		}
		if i >= askedAtOnce {
			time.Sleep(time.Until(began.Add(gap * time.Duration(i-askedAtOnce))))
		}
		if c.do(ctx, s.Cluster, activityTimeout, http.MethodGet, c.network.URL(n.Address, ActivityPath), nil, &answers[i]) != nil {
			answers[i] = Activity{}
		}
		return nil
	})
	o := &Overview{Time: time.Now(), Status: s, Activity: map[cluster.NodeName]*Activity{}}
	var hot heat.Tally
	for i, n := range s.Nodes {
		// Another node may have taken over the address.
		if answers[i].Node == n.Name {
			hot.Add(answers[i].Hot)
			o.Activity[n.Name], answers[i].Hot = &answers[i], heat.Spots{}
		}
	}
	if o.Hot = hot.Hottest(hotOfCluster, hotOfCluster); !s.Current {
		o.Status = o.observed()
	}
	return o
}

// observed corrects the last known status by the nodes' own answers, since nobody else notices a death without a quorum.
func (o *Overview) observed() *Status {
	s := *o.Status
	s.Nodes, s.Shards = slices.Clone(s.Nodes), slices.Clone(s.Shards)
	for i := range s.Nodes {
		if n := &s.Nodes[i]; o.Activity[n.Name] == nil {
			n.State, n.Problem = cluster.NodeDown, "it does not answer"
		} else if n.State == cluster.NodeDown {
			n.State, n.Problem = cluster.NodeUp, "it answers, and waits for the membership service"
		}
	}
	for i := range s.Shards {
		shard := &s.Shards[i]
		var absent []cluster.NodeName
		for _, m := range shard.Members {
			if r := o.Replica(m.Node, shard.ID); r == nil || !r.Member {
				absent = append(absent, m.Node)
			} else if m == shard.Members[0] {
				shard.Access = r.Access
			}
		}
		if len(absent) > 0 {
			shard.Available, shard.Whole, shard.WaitsFor = false, false, absent
			shard.Problem = fmt.Sprintf("it has lost %s, and its repair needs the membership service", Some(absent))
		}
	}
	return &s
}
