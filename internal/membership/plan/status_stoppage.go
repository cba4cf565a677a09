package plan

import (
	"time"

	"example.com/catena/internal/base/protocol/cluster"
)

// Stoppage is a chain that waits for a new epoch, or for that to open.
type Stoppage struct {
	Shard   cluster.ShardID
	For     time.Duration
	Problem string
	// NotTakenBy lists the members that have not reported under the current epoch.
	NotTakenBy []cluster.NodeName
}

// Stoppages returns up to so many that have lasted at least that long, and each only once.
func (j *Status) Stoppages(least time.Duration, most int) (found []Stoppage) {
	for _, s := range j.shards {
		config, since := &s.record.Config, max(s.epochAt, s.faultAt)
		if config.Open && s.faulty == 0 || j.now-since < least || since <= s.toldAt || config.Recovery != nil || s.record.LastOpenMembers() == nil {
			continue
		}
		stoppage := Stoppage{Shard: s.id, For: j.now - since, Problem: j.Explain(s.id).Problem}
		for i, n := range s.members {
			if !s.took(i) {
				stoppage.NotTakenBy = append(stoppage.NotTakenBy, n.Node)
			}
		}
		if s.toldAt, found = since, append(found, stoppage); len(found) == most {
			break
		}
	}
	return found
}
