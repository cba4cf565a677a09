package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/base/files/quota"
	"example.com/catena/internal/base/net/seeds"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/sleep"
	"example.com/catena/internal/replication/verify"
)

type verifyCommand struct {
	Shard *cluster.ShardID `env:"-" placeholder:"N" help:"Only this shard."`
	JSON  bool             `env:"-" name:"json" help:"Print JSON."`

	clusterFlags `embed:""`
}

// verdict is a shard's comparison, or why there was none.
type verdict struct {
	verify.Result
	Error string `json:"error,omitempty"`
	// RepeatedAfter is why the first attempt failed. It is the only sign of a replica that met damage and dropped out.
	RepeatedAfter string `json:"repeated_after,omitempty"`
}

const (
	// Each node limits the pace of its own checksums, so all nodes work at once.
	// A head has a second shard to go on with while one waits for a flush.
	shardsPerHead  = 2
	verifyAttempts = 5
	// lookAgain is how often a head that is comparing must show that it is alive.
	lookAgain = time.Second
)

func (c *verifyCommand) Run(ctx context.Context, console *Console) error {
	return c.withAdmin(func(operator *admin.Client) error { return c.run(ctx, console, operator) })
}

func (c *verifyCommand) run(ctx context.Context, console *Console, operator *admin.Client) error {
	status, err := operator.Status(ctx)
	if err != nil {
		return err
	}
	shards := status.Shards
	switch {
	case len(shards) == 0:
		return errors.New("the cluster has no shards yet")
	case c.Shard != nil && int(*c.Shard) >= len(shards):
		return usage(fmt.Errorf("--shard is %d, but the shards are 0 to %d", *c.Shard, len(shards)-1))
	case c.Shard != nil:
		shards = shards[*c.Shard:][:1]
	}
	client := seeds.Pin(c.HTTPClient(), status.Cluster)
	defer client.CloseIdleConnections()
	newest := &sharedStatus{operator: operator}
	newest.Store(status)
	verdicts := make([]verdict, len(shards))
	done := queueByHead(shards, func(i int) {
		if ctx.Err() == nil {
			verdicts[i] = c.compare(ctx, client, newest, shards[i].ID)
		}
	})
	for i := range shards {
		if <-done[i]; ctx.Err() != nil {
			return ctx.Err()
		}
		if !c.JSON && err == nil {
			_, err = fmt.Fprintln(console.Out, verdicts[i].String())
		}
	}
	if c.JSON {
		err = console.printJSON(verdicts)
	}
	if lost := newest.Load().LostRanges; err == nil && c.Shard == nil && len(lost) > 0 {
		err = fmt.Errorf("no shard owns the hashes %s, so their partitions were not compared; see `catena status`", admin.Some(lost))
	}
	return cmp.Or(judge(verdicts), err)
}

// queueByHead does the work for each shard in the background, in order for each head.
// It returns a channel for each, which is closed when that work is done.
func queueByHead(shards []admin.Shard, work func(i int)) []chan struct{} {
	done := make([]chan struct{}, len(shards))
	byHead := map[cluster.NodeName][]int{}
	for i, s := range shards {
		var head cluster.NodeName
		if len(s.Members) > 0 {
			head = s.Members[0].Node
		}
		done[i], byHead[head] = make(chan struct{}), append(byHead[head], i)
	}
	// Each may need a second connection, for the signs of life.
	slots := make(chan struct{}, 4*quota.OpenFiles().Questions())
	for _, own := range byHead {
		queue := make(chan int, len(own))
		for _, i := range own {
			queue <- i
		}
		close(queue)
		for range shardsPerHead {
			go func() {
				for i := range queue {
					slots <- struct{}{}
					work(i)
					<-slots
					close(done[i])
				}
			}()
		}
	}
	return done
}

func (v *verdict) String() string {
	if v.Error != "" {
		return fmt.Sprintf("shard %d: not compared: %s", v.Shard, v.Error)
	}
	if v.RepeatedAfter != "" {
		return fmt.Sprintf("%s; repeated after: %s", v.Result.String(), v.RepeatedAfter)
	}
	return v.Result.String()
}

func judge(verdicts []verdict) error {
	var differing, uncompared int
	for _, v := range verdicts {
		if v.Error != "" {
			uncompared++
		} else if !v.Equal {
			differing++
		}
	}
	switch {
	case differing > 0:
		return codedError{fmt.Errorf("the replicas differ in %d of %d shards", differing, len(verdicts)), exitMismatch}
	case uncompared > 0:
		return fmt.Errorf("%d of %d shards could not be compared", uncompared, len(verdicts))
	}
	return nil
}

// sharedStatus is the newest that any comparison has fetched. One node's failure ends many at once, and a large status is megabytes.
type sharedStatus struct {
	atomic.Pointer[admin.Status]
	operator *admin.Client
	fetching singleflight.Group
}

func (s *sharedStatus) refresh(ctx context.Context) *admin.Status {
	_, _, _ = s.fetching.Do("", func() (any, error) {
		if fresh, err := s.operator.Status(ctx); err == nil && len(fresh.Shards) >= len(s.Load().Shards) {
			s.Store(fresh)
		}
		return nil, nil
	})
	return s.Load()
}

// compare tries again, with a new status, while the chain is changing. It gives up on a chain that stays as it is for --timeout.
// It leaves the new status in newest, so that later shards do not wait for the same hung head.
func (c *verifyCommand) compare(ctx context.Context, client *http.Client, newest *sharedStatus, shard cluster.ShardID) verdict {
	var first string
	status := newest.Load()
	for attempt, began := 1, time.Now(); ; attempt++ {
		result, err := c.askHead(ctx, client, status, shard)
		if err == nil {
			return verdict{Result: result, RepeatedAfter: first}
		}
		failed := verdict{Result: verify.Result{Shard: shard}, Error: err.Error()}
		if attempt == verifyAttempts || !admin.Passing(err) || !sleep.For(ctx, time.Duration(attempt)*200*time.Millisecond) {
			return failed
		}
		first = cmp.Or(first, err.Error())
		epoch := status.Shards[shard].Epoch
		status = newest.refresh(ctx)
		if attempt > 1 && status.Shards[shard].Epoch == epoch && time.Since(began) > c.Timeout {
			return failed
		}
	}
}

func (c *verifyCommand) askHead(ctx context.Context, client *http.Client, status *admin.Status, shard cluster.ShardID) (verify.Result, error) {
	head := status.HeadAddress(shard)
	if head == "" {
		return verify.Result{}, errors.New("it has no head")
	}
	// A comparison may take an hour, and a hung machine closes no connection.
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		for sleep.For(ctx, lookAgain) {
			if err := c.ping(ctx, client, head); err != nil {
				cancel(fmt.Errorf("the head at %s no longer answers: %w", head, err))
			}
		}
	}()
	return verify.Ask(ctx, client, c.URL(head, verify.Path), shard)
}

func (c *verifyCommand) ping(ctx context.Context, client *http.Client, address string) error {
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, c.URL(address, seeds.Path), nil)
	if err != nil {
		return err
	}
	body, err := transport.Fetch(client, req)
	if err != nil {
		return err
	}
	defer body.Close()
	_, err = io.Copy(io.Discard, body)
	return err
}
