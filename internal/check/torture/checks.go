package torture

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/check/torture/history"
	"example.com/catena/internal/check/torture/players"
	"example.com/catena/internal/replication/verify"
)

// checkTimeout bounds the search for one partition's linearization.
const checkTimeout = time.Minute

// check runs the safety checks, each whatever the others found.
func (r *rig) check(crowd *players.Crowd) {
	r.attempt(func() { r.checkHistories(crowd) })
	r.attempt(func() {
		r.patiently(r.load.Audit)
		r.say("audit: gold and items are conserved, and the balances match the acknowledged trades")
	})
	r.attempt(func() {
		r.compareReplicas()
		r.say("replicas: all %d chains are whole, with equal checksums", r.Shards)
	})
}

func (r *rig) checkHistories(crowd *players.Crowd) {
	var partitions []*history.Partition
	r.patiently(func(ctx context.Context) (err error) {
		partitions, err = crowd.Finish(ctx)
		return err
	})
	var checks errgroup.Group
	checks.SetLimit(runtime.GOMAXPROCS(0))
	var reads, ids, attempts, undecided int
	for _, p := range partitions {
		reads, ids = reads+len(p.Reads), ids+len(p.Requests)
		for _, request := range p.Requests {
			for _, a := range request.Attempts {
				if attempts++; !a.Result.Final() {
					undecided++
				}
			}
		}
		checks.Go(func() error {
			if err := p.Check(checkTimeout); err != nil {
				return errors.Join(err, r.keepHistory(p))
			}
			return nil
		})
	}
	r.must(checks.Wait())
	if reads == 0 || ids == 0 {
		r.must(errors.New("the recorded clients got nothing done, so nothing was checked"))
	}
	r.say("history: linearizable, conserved, one effect per ID; %d partitions, %d reads, %d IDs in %d calls, %d of them cut off",
		len(partitions), reads, ids, attempts, undecided)
}

// keepHistory saves a bad history as JSON and as a web page.
func (r *rig) keepHistory(p *history.Partition) error {
	path := filepath.Join(r.dir, p.Name)
	text, err := json.Marshal(p)
	if err != nil {
		return err
	}
	page, err := os.Create(path + ".html")
	if err != nil {
		return err
	}
	return errors.Join(os.WriteFile(path+".json", text, 0o644), p.Visualize(page, checkTimeout), page.Close())
}

// compareReplicas has every chain compare its checksums, as `catena verify`
// does. That reads every database in full, so afterwards no damage is left
// unnoticed: a damaged replica drops out, and the comparison is repeated once
// it is rebuilt. A replica that reads well and differs is a violation.
func (r *rig) compareReplicas() {
	network := r.network()
	client := network.HTTPClient()
	defer client.CloseIdleConnections()
	equal := make([]bool, r.Shards)
	var failure error
	for start := time.Now(); time.Since(start) < patience; r.sleep(200 * time.Millisecond) {
		r.awaitWhole()
		var comparisons errgroup.Group
		comparisons.SetLimit(8)
		for _, shard := range r.status().Shards {
			if !equal[shard.ID] {
				comparisons.Go(func() (err error) {
					err = r.compareChain(network, client, shard)
					equal[shard.ID] = err == nil
					return err
				})
			}
		}
		if failure = comparisons.Wait(); failure == nil {
			break
		}
	}
	r.must(failure)
}

func (r *rig) compareChain(network *transport.Network, client *http.Client, shard admin.Shard) error {
	if !shard.Whole {
		return fmt.Errorf("shard %d is not whole: %s", shard.ID, shard.Problem)
	}
	ctx, cancel := context.WithTimeout(r.ctx, patience)
	defer cancel()
	head := r.cluster.Process(string(shard.Members[0].Node))
	switch result, err := verify.Ask(ctx, client, network.URL(head.Address, verify.Path), shard.ID); {
	case err != nil:
		return fmt.Errorf("compare shard %d: %w", shard.ID, err)
	case !result.Equal:
		r.violation(fmt.Errorf("replicas differ: %v", &result))
	case len(result.Sums) < r.Replicas:
		return fmt.Errorf("too few replicas took part: %v", &result)
	}
	return nil
}
