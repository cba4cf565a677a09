package promises

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"time"
)

// tool runs a client command of the binary.
func (c *cluster) tool(args ...string) ([]byte, error) { return c.toolWithin(patience, args...) }

// toolWithin kills the command if it takes longer than limit.
func (c *cluster) toolWithin(limit time.Duration, args ...string) ([]byte, error) {
	return c.toolAs("admin", limit, args...)
}

func (c *cluster) toolAs(holder string, limit time.Duration, args ...string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	// The notes go last, since in one pipe a note can fall amid a line of the result.
	command, notes := c.command(ctx, holder, args...), new(strings.Builder)
	command.Stderr = notes
	output, err := command.Output()
	if output = append(output, notes.String()...); err != nil {
		err = fmt.Errorf("catena %s: %w: %s", args[0], err, output)
	}
	return output, err
}

func (c *cluster) command(ctx context.Context, holder string, args ...string) *exec.Cmd {
	args = slices.Concat(args[:1], []string{"--cluster", strings.Join(c.addresses(), ",")}, c.flagsOf(holder), args[1:])
	return exec.CommandContext(ctx, c.binary, args...)
}

// persist runs a command again until it succeeds, for longer than any episode of faults lasts.
func (c *cluster) persist(args ...string) ([]byte, error) {
	return c.persistWith(func() []string { return args })
}

// persistWith draws the arguments anew for each run. A refusal that has one of the texts is as good as a success.
func (c *cluster) persistWith(args func() []string, answers ...string) ([]byte, error) {
	for deadline := time.Now().Add(2 * patience); ; time.Sleep(300 * time.Millisecond) {
		output, err := c.tool(args()...)
		if slices.ContainsFunc(answers, func(text string) bool { return strings.Contains(string(output), text) }) {
			return output, nil
		} else if err == nil || time.Now().After(deadline) {
			return output, err
		}
	}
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
	Upgrade           struct{ Pinned bool }
}

type shardStatus struct {
	Epoch           uint64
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

// epochs returns each shard's epoch, once a node has a current status.
func (l *workload) epochs(ctx context.Context) ([]uint64, error) {
	for i := 0; ; i++ {
		s, err := l.statusAt(ctx, l.addresses[i%len(l.addresses)])
		if err == nil && s.Current {
			var epochs []uint64
			for _, shard := range s.Shards {
				epochs = append(epochs, shard.Epoch)
			}
			return epochs, nil
		}
		if ctx.Err() != nil {
			return nil, errors.Join(errors.New("no node has a current status"), err)
		}
		time.Sleep(100 * time.Millisecond)
	}
}

// statusAt needs no catena command, which the check of a running cluster lacks.
func (l *workload) statusAt(ctx context.Context, address string) (s status, err error) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, l.url(address, "/v1/status"), nil)
	if err != nil {
		return s, err
	}
	response, err := l.http.Do(request)
	if err != nil {
		return s, err
	}
	defer response.Body.Close()
	return s, json.NewDecoder(response.Body).Decode(&s)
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

// An operator runs the commands that a person would, and checks what they do. It causes no fault, and draws none.
type operator struct {
	*cluster
	ctx  context.Context
	load *workload
	// frozen says that the cluster must turn writes away.
	frozen bool
}

// serving demands that every shard works in the present situation.
func (o *operator) serving(situation string) step {
	return func() error {
		began := time.Now()
		report := func() error {
			o.load.logf("serving after %v %s", time.Since(began).Round(time.Millisecond), situation)
			return nil
		}
		demands := []step{o.load.probe, report, o.load.probeLarge, o.load.probeProgress}
		if o.frozen {
			demands = []step{o.load.probeFrozen, report}
		}
		if err := steps(demands...); err != nil {
			text, _ := o.tool("status") // an error's text is as good
			return fmt.Errorf("a shard stayed unavailable %s: %w\n%s", situation, err, text)
		}
		return nil
	}
}

// leader returns the membership leader, or any member if there is none.
func (o *operator) leader() *process {
	leader := o.members[0]
	if s, err := o.status(); err == nil {
		for _, p := range o.members {
			if slices.ContainsFunc(s.Membership, func(m processStatus) bool { return m.Leader && m.Name == p.Name }) {
				leader = p
			}
		}
	}
	return leader
}

// order repeats an operator's command for each node until the cluster is ready to take it.
func (o *operator) order(verb string, nodes ...*process) step {
	return func() error {
		for _, p := range nodes {
			for deadline := time.Now().Add(patience); ; time.Sleep(200 * time.Millisecond) {
				_, err := o.tool(verb, p.Name)
				if err == nil {
					break
				}
				if time.Now().After(deadline) {
					return err
				}
			}
			o.load.logf("%s: %v", verb, p)
		}
		return nil
	}
}

// awaitDown waits until the service has missed p. A new leader at first reports the chains as they were.
func (o *operator) awaitDown(p *process) step {
	return func() error {
		return o.awaitStatus(p.Name+" is down", func(s status) bool {
			return slices.ContainsFunc(s.Nodes, func(l processStatus) bool { return l.Name == p.Name && l.State == "down" })
		})
	}
}

// awaitStatus waits for a current status for which holds is true.
func (o *operator) awaitStatus(what string, holds func(status) bool) error {
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); time.Sleep(200 * time.Millisecond) {
		if s, err := o.status(); err == nil && s.Current && holds(s) {
			return nil
		}
	}
	text, _ := o.tool("status") // an error's text is as good
	return fmt.Errorf("waited %v until %s:\n%s", patience, what, text)
}

// attend runs a command whenever a shard's status calls for it, until all shards are done.
func (o *operator) attend(done, callsForIt func(shardStatus) bool, command ...string) step {
	return func() error {
		return o.awaitStatus(fmt.Sprint("the shards settle with ", command), func(s status) bool {
			if slices.ContainsFunc(s.Shards, callsForIt) {
				_, err := o.tool(command...)
				o.load.logf("%v: %v", command, err)
				return false
			}
			return !slices.ContainsFunc(s.Shards, func(s shardStatus) bool { return !done(s) })
		})
	}
}

// noWrites demands that no new write gets an outcome for some seconds.
func (o *operator) noWrites(situation string) step {
	return func() error {
		since, tried := o.load.now(), 0
		time.Sleep(3 * time.Second)
		for _, c := range slices.Concat(o.load.all(), o.load.allSpanning()) {
			if c.Start <= since || !c.hasID() {
				continue
			}
			if tried++; c.final() && !c.Reply.Replay {
				return fmt.Errorf("a write was acknowledged %s: %v", situation, c)
			}
		}
		o.load.logf("none of %d writes was acknowledged %s", tried, situation)
		return nil
	}
}
