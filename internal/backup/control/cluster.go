package control

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/backup/protocol"
	"example.com/catena/internal/backup/retry"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/base/sleep"
)

const (
	// lookAgain is how often a call that waits asks whether its head has been replaced.
	lookAgain = time.Second
	// statusLife is how long a status serves those who ask for a new one.
	statusLife = 50 * time.Millisecond
)

// Cluster is a command's way to the heads of one cluster. It is safe for concurrent use.
type Cluster struct {
	ID       cluster.ID
	Settings cluster.Settings
	// Shards is how many were in use when the command began. Freeze, Thaw and Feed may raise it, so nothing else may run beside them.
	Shards int

	Network  *transport.Network
	Operator *admin.Client
	Patience time.Duration

	mu      sync.Mutex
	status  *admin.Status
	fetched time.Time
}

// Connect asks for the cluster's status. patience is how long any step keeps trying after it first fails.
func Connect(ctx context.Context, network *transport.Network, operator *admin.Client, patience time.Duration) (*Cluster, error) {
	var status *admin.Status
	err := retry.Do(ctx, patience, func() (err error) {
		if status, err = operator.Status(ctx); err != nil {
			return retry.OutOfPatience(err)
		} else if !status.Current && len(status.Shards) > 0 && status.Shards[0].Epoch == 0 {
			// A member that has yet to read its log tells of the cluster's founding, and of no level.
			return errors.New("the membership service has no leader yet")
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	if len(status.Shards) == 0 {
		return nil, errors.New("the cluster has no shards yet")
	}
	if err := status.Level.Allows("this command", release.Lowest); err != nil && status.Shards[0].Epoch > 0 {
		return nil, err
	}
	return &Cluster{ID: status.Cluster, Settings: status.Settings, Shards: len(status.Shards), Network: network, Operator: operator, Patience: patience, status: status}, nil
}

// Head returns the address of a shard's head, as last known.
func (c *Cluster) Head(shard cluster.ShardID) (string, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if int(shard) >= len(c.status.Shards) {
		return "", errors.New("the status does not have it yet")
	}
	if address := c.status.HeadAddress(shard); address != "" {
		return address, nil
	}
	return "", fmt.Errorf("it has no head: %s", c.status.Shards[shard].Problem)
}

// Refresh keeps the old status if it gets no new one, and so the next attempt reports the trouble.
func (c *Cluster) Refresh(ctx context.Context) { c.RefreshAfter(ctx, statusLife) }

// RefreshAfter is Refresh for a status of at least this age.
func (c *Cluster) RefreshAfter(ctx context.Context, age time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.fetched) < age {
		return
	}
	_, _ = c.renewLocked(ctx)
}

// renew returns the status that it got, even if it has kept a better one.
func (c *Cluster) renew(ctx context.Context) (*admin.Status, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.renewLocked(ctx)
}

// renewLocked takes no status from a member that has yet to read its log. A cluster's shards and its level never fall.
func (c *Cluster) renewLocked(ctx context.Context) (*admin.Status, error) {
	status, err := c.Operator.Status(ctx)
	if err == nil && status.Cluster == c.ID && len(status.Shards) >= len(c.status.Shards) && status.Level >= c.status.Level {
		c.status = status
	}
	c.fetched = time.Now()
	return status, err
}

// LastFrozen reports whether a shard was frozen when the membership service last heard of a freeze or a thaw in it.
func (c *Cluster) LastFrozen(shard cluster.ShardID) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.status.Shards[shard].LastFrozen
}

// hasLeft reports whether a new status has no node with that address in the shard's chain.
func (c *Cluster) hasLeft(ctx context.Context, shard cluster.ShardID, address string) bool {
	c.Refresh(ctx)
	c.mu.Lock()
	defer c.mu.Unlock()
	return !slices.ContainsFunc(c.status.Nodes, func(n admin.Node) bool {
		return n.Address == address && slices.ContainsFunc(c.status.Shards[shard].Members, func(m admin.Member) bool { return m.Node == n.Name })
	})
}

// whileHead bounds a call to a head.
func (c *Cluster) whileHead(parent context.Context, shard cluster.ShardID, address string) (context.Context, context.CancelFunc) {
	bounded, release := context.WithTimeout(parent, retry.CallTimeout)
	ctx, cancel := c.UntilReplaced(bounded, shard, address)
	return ctx, func() { cancel(); release() }
}

// UntilReplaced ends once the shard has another head, since a hung machine closes no connection.
func (c *Cluster) UntilReplaced(parent context.Context, shard cluster.ShardID, address string) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(parent)
	go func() {
		defer cancel()
		for sleep.For(ctx, lookAgain) {
			c.Refresh(ctx)
			if now, err := c.Head(shard); err == nil && now != address {
				return
			}
		}
	}()
	return ctx, cancel
}

// Persist is retry with the cluster's patience, and a new status for each attempt.
func (c *Cluster) Persist(ctx context.Context, attempt func() error) error {
	again := false
	return retry.Do(ctx, c.Patience, func() error {
		if again {
			c.Refresh(ctx)
		}
		again = true
		return attempt()
	})
}

// UntilAllKnown repeats a pass over the known shards until their range tables name no further one.
func (c *Cluster) UntilAllKnown(pass func() (named int, _ error)) error {
	for {
		named, err := pass()
		if err != nil || named <= c.Shards {
			return err
		}
		c.Shards = named
	}
}

// Newest returns the last status. It must not be changed.
func (c *Cluster) Newest() *admin.Status {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.status
}

// AllShards lists those of the newest status.
func (c *Cluster) AllShards() []cluster.ShardID {
	c.mu.Lock()
	defer c.mu.Unlock()
	shards := make([]cluster.ShardID, len(c.status.Shards))
	for i := range shards {
		shards[i] = cluster.ShardID(i)
	}
	return shards
}

// Post commits an entry on a shard, and reads the shard's origin after it.
func (c *Cluster) Post(ctx context.Context, client *http.Client, shard cluster.ShardID, payload []byte, origin *protocol.RestoreAnswer) error {
	return c.PostAt(ctx, client, protocol.RestorePath, shard, payload, origin)
}

// PostAt sends a body to a path of the shard's head, and decodes the JSON of its answer.
func (c *Cluster) PostAt(ctx context.Context, client *http.Client, path string, shard cluster.ShardID, payload []byte, into any) error {
	address, err := c.Head(shard)
	if err != nil {
		return err
	}
	ctx, cancel := c.whileHead(ctx, shard, address)
	defer cancel()
	return protocol.PostForShard(ctx, client, c.ID, c.Network.URL(address, path), shard, payload, into)
}
