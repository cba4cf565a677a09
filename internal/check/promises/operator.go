package promises

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"time"
)

// tool runs a client command of the binary.
func (c *cluster) tool(args ...string) ([]byte, error) { return c.toolWithin(patience, args...) }

// toolWithin kills the command if it takes longer than limit.
func (c *cluster) toolWithin(limit time.Duration, args ...string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	args = slices.Concat(args[:1], []string{"--cluster", strings.Join(c.addresses(), ",")}, args[1:])
	output, err := exec.CommandContext(ctx, c.binary, args...).CombinedOutput()
	if err != nil {
		err = fmt.Errorf("catena %s: %w: %s", args[0], err, output)
	}
	return output, err
}

// verify demands that each shard's replicas are equal, and makes them read all their data.
func (c *cluster) verify() error {
	_, err := c.tool("verify")
	return err
}

type processStatus struct {
	Name, State string
	PID         int
	Leader      bool
}

type status struct {
	Version           int64
	Current, Whole    bool
	Nodes, Membership []processStatus
	Shards            []shardStatus
}

type shardStatus struct {
	Members         []struct{ Node string }
	Available       bool
	Problem         string
	RecoversWithout []string `json:"recovers_without"`
	KeptBy          []string `json:"kept_by"`
}

func (c *cluster) status() (s status, err error) {
	output, err := c.tool("status", "--json", "--timeout", "2s")
	if err != nil {
		return s, err
	}
	return s, json.Unmarshal(output, &s)
}

// whole reports whether s shows full chains, made of the processes that run now.
func (c *cluster) whole(s status) bool {
	listed := slices.Concat(s.Nodes, s.Membership)
	for _, p := range c.everyone() {
		if !slices.ContainsFunc(listed, func(l processStatus) bool { return l.PID == p.PID() && l.State == "up" }) {
			return false
		}
	}
	return s.Current && s.Whole
}

// awaitWhole waits until the cluster has repaired itself, and can take f new failures.
func (c *cluster) awaitWhole(ctx context.Context) error {
	deadline := time.Now().Add(patience)
	for streak := 0; streak < 2; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(150 * time.Millisecond):
		}
		if err := c.crashed(); err != nil {
			return err
		}
		s, err := c.status()
		if streak++; err != nil || !c.whole(s) {
			streak = 0
		}
		if time.Now().After(deadline) {
			text, err := c.tool("status")
			return errors.Join(fmt.Errorf("with every process running, the cluster was not whole after %v:\n%s", patience, text), err)
		}
	}
	return nil
}
