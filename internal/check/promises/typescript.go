package promises

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

const (
	viaTypeScript     = "typescript"
	typeScriptUpdates = "updates applied by typescript"
)

// A relayRoute sends calls through the TypeScript client, in a process of its own.
type relayRoute struct {
	relay jsonRoute
	// runs takes the commits that pose as a run of an update, which that client cannot make.
	runs route
}

type relayReply struct {
	jsonReply
	// Seen has, for each run of an update, the items of each look that was answered.
	Seen [][][]jsonItem
}

// StartTypeScript returns the URL at which the client in dir takes calls. tls is empty, or the files of the CA, a certificate and its key.
func StartTypeScript(dir string, addresses []string, tls ...string) (url string, stop func() error, _ error) {
	relay := exec.Command("node", append([]string{filepath.Join(dir, "dist", "test", "relay.js"), strings.Join(addresses, ",")}, tls...)...)
	relay.Stderr = os.Stderr
	in, inErr := relay.StdinPipe()
	out, outErr := relay.StdoutPipe()
	if err := errors.Join(inErr, outErr, relay.Start()); err != nil {
		return "", nil, err
	}
	stop = func() error { return errors.Join(in.Close(), relay.Wait()) }
	var port int
	if _, err := fmt.Fscan(out, &port); err != nil {
		return "", nil, fmt.Errorf("start the TypeScript client, which `npm run build` must have made: %w", errors.Join(err, stop()))
	}
	return fmt.Sprint("http://127.0.0.1:", port), stop, nil
}

// withTypeScript gives the workers that route for as long as use runs.
func (l *workload) withTypeScript(use func() error) error {
	o := l.options
	if o.TypeScript == "" {
		return use()
	}
	base, stop, err := StartTypeScript(o.TypeScript, l.addresses, o.TLSCA, o.TLSCert, o.TLSKey)
	if err != nil {
		return err
	}
	client := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: o.Workers}}
	url := func(path string) string { return base + path }
	l.typeScript = &relayRoute{jsonRoute{client: client, url: url}, l.clients[0]}
	defer func() { l.typeScript = nil }()
	return errors.Join(use(), stop())
}

func (*relayRoute) name() string { return viaTypeScript + "://" }

func (r *relayRoute) send(ctx context.Context, c *call) {
	if c.AsRun {
		c.Via = r.runs.name()
		r.runs.send(ctx, c)
	} else {
		r.exchange(ctx, c, requestOf(c))
	}
}

// exchange returns nil if the relay has not answered.
func (r *relayRoute) exchange(ctx context.Context, c *call, request object) *relayReply {
	var answer relayReply
	_, text, err := r.relay.post(ctx, "/v1/"+c.Kind, []byte(show(request)))
	if err != nil {
		c.Reply = reply{Outcome: unknown, Op: -1, Message: err.Error()}
		return nil
	} else if json.Unmarshal(text, &answer) != nil {
		c.Reply = reply{Outcome: "UNREADABLE", Op: -1, Message: string(text)}
		return nil
	}
	answer.record(c)
	return &answer
}

// updateInTypeScript plans the runs ahead, since the function is in the other process. Each counts as lasting for the whole call.
func (w *worker) updateInTypeScript(ctx context.Context, c *call, p *partition) *call {
	request, plans := requestOf(c), []object{}
	for range 1 + w.random.IntN(4) {
		b := w.body(p, true)
		if b.Saw = w.looks(p); w.chance(50) {
			b.Then = w.looks(p)
		}
		c.Bodies, plans = append(c.Bodies, b), append(plans, object{"saw": planOf(b.Saw), "ops": toJSON(b.Ops), "then": planOf(b.Then)})
	}
	request["runs"], c.Via, c.Start = plans, w.typeScript.name(), w.now()
	// With no answer, any run may have committed, and nothing is known of its reads.
	seen := make([][][]jsonItem, len(plans))
	if answer := w.typeScript.exchange(ctx, c, request); answer != nil {
		seen = answer.Seen
	}
	c.Bodies = c.Bodies[:len(seen)]
	for i, b := range c.Bodies {
		b.Start, b.End, b.Saw = c.Start, w.now(), answered(b.Saw, seen[i])
		b.Then = answered(b.Then, seen[i][len(b.Saw):])
	}
	if w.finish(c); c.Reply.Outcome == applied {
		w.judged.count(typeScriptUpdates)
	}
	return c
}

func planOf(looks []look) []object {
	plan := []object{}
	for _, l := range looks {
		plan = append(plan, object{"key": l.Key, "start": l.Start, "end": l.End, "limit": l.Limit, "reverse": l.Reverse})
	}
	return plan
}

func answered(looks []look, found [][]jsonItem) []look {
	looks = looks[:min(len(looks), len(found))]
	for i := range looks {
		looks[i].Items = fromJSON(found[i])
	}
	return looks
}

func typeScriptNeeds(o *Options) []string {
	if o.TypeScript == "" {
		return nil
	}
	return []string{"answers by " + viaTypeScript, typeScriptUpdates}
}
