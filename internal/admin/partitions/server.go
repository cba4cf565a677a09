// Package partitions lists a cluster's largest and hottest partitions. Each node
// gives the calls that its replicas have sampled, and each head weighs its shard.
package partitions

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/admin/heat"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
)

const (
	path = admin.Prefix + "partitions"
	// MostListed bounds a list, and the names in a question.
	MostListed = 10_000
	// maxQuestion has room for so many of the longest names.
	maxQuestion = 16 << 20
)

// Size is the bytes of a partition's keys and values.
type Size struct {
	Partition []byte
	Bytes     int64
	// Estimated says that they come from a sample, and not from a count.
	Estimated bool
}

// Node is what answers.
type Node struct {
	Heat func() *heat.Tally
	// Weigh returns the sizes of the named partitions and of the most largest.
	Weigh func(ctx context.Context, shard cluster.ShardID, named [][]byte, most int) ([]Size, error)
}

// question asks for the calls of the named partitions, or else of the most hottest. With Shard it is as Node.Weigh.
type question struct {
	Shard *cluster.ShardID `json:",omitempty"`
	Named [][]byte
	Most  int
}

type answer struct {
	Hot   heat.Spots
	Sizes []Size
}

// Routes serves the questions of List.
func (n Node) Routes(mux *http.ServeMux) {
	// However many ask, they take one core.
	turn := make(chan struct{}, 1)
	mux.HandleFunc("POST "+path, func(w http.ResponseWriter, r *http.Request) {
		var q question
		if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxQuestion)).Decode(&q); err != nil || q.Most < 0 || max(q.Most, len(q.Named)) > MostListed {
			http.Error(w, fmt.Sprintf("this is not a question for at most %d partitions", MostListed), http.StatusBadRequest)
			return
		}
		select {
		case turn <- struct{}{}:
		case <-r.Context().Done():
			return
		}
		a, err := n.answer(r.Context(), q)
		if <-turn; err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		transport.WriteJSON(w, a)
	})
}

func (n Node) answer(ctx context.Context, q question) (a answer, err error) {
	if q.Shard != nil {
		a.Sizes, err = n.Weigh(ctx, *q.Shard, q.Named, q.Most)
		return a, err
	}
	tally := n.Heat()
	if len(q.Named) == 0 {
		a.Hot = tally.Hottest(q.Most, 0)
	}
	for _, partition := range q.Named {
		if calls := tally.Of(partition); calls > 0 {
			a.Hot.Partitions = append(a.Hot.Partitions, heat.Spot{Partition: partition, Calls: calls})
		}
	}
	return a, nil
}
