package promises

import (
	"context"
	"fmt"
	"time"
)

// Calls that share a name are in the history like any other: each has an ID of its own there, and is sent under
// its Name. They leave receipts, since the cluster cannot tell their fate once the name has ended.
const (
	namePartitions = 4
	namesAtOnce    = 6

	sharedPrefix = "name/"
	// An operator keeps forgetting the names with this prefix.
	forgottenPrefix = sharedPrefix + "forgotten/"

	namesUsedAgain = "names used again"
	namesTooOld    = "attempts after the end of their name"
	forgettings    = "runs of forget-ids"
)

// A sharedName is a named ID that one call after another uses.
type sharedName struct {
	name string
	home *partition
	// spans says that its home is one of the partitions of spans.go.
	spans bool
	calls []*call
}

// nameSharer returns a step that makes a new call under one of a few names, or another attempt of an earlier one.
func (w *worker) nameSharer() func() {
	var names [namesAtOnce]*sharedName
	return func() {
		if !w.spans.open.Load() {
			return
		}
		slot := &names[w.random.IntN(len(names))]
		if *slot == nil {
			*slot = w.newName()
		}
		s := *slot
		if len(s.calls) > 0 && w.chance(50) {
			w.repeat(pick(w, s.calls))
			return
		}
		c := w.callUnder(s)
		if w.do(w.datingRoute(), c, w.timeout()).mayHaveRun() || w.chance(10) {
			s.calls = append(s.calls, c)
		}
		// A fast clock or an operator can close a name for a minute.
		if w.chance(3) || c.Reply.Outcome == tooOld && w.chance(30) {
			*slot = nil
		}
	}
}

func (w *worker) newName() *sharedName {
	s := &sharedName{name: fmt.Sprint(sharedPrefix, w.tags.Add(1)), home: pick(w, w.names)}
	if w.options.Spans > 0 && w.chance(30) {
		s.spans, s.home = true, &partition{name: w.somePartitions()[0].name}
	} else if w.chance(30) {
		s.name = fmt.Sprint(forgottenPrefix, w.tags.Add(1))
	}
	return s
}

// callUnder draws a call. Only the name's remnant turns away the late attempts of one that is undated, or whose clock is ahead.
func (w *worker) callUnder(s *sharedName) *call {
	c := w.commitOf(s.home, op{Kind: "put", Key: pick(w, bytesKeys), Value: w.value()})
	if s.spans {
		c = w.spanCommit()
	}
	w.named(c)
	c.Partition, c.Name, c.Keep = s.home.name, s.name, pick(w, []time.Duration{1, 1, 1, 4})*time.Second
	if c.mayBeForgotten() && w.chance(50) {
		c.Keep = 0
	}
	// A name with a remnant takes no undated call.
	if undated := w.chance(3) || len(s.calls) == 0 && w.chance(50); !undated {
		clockError := pick(w, []time.Duration{0, 0, 0, 0, 0, 0, -900, -3000, 900, 3000, 50_000}) * time.Millisecond
		c.Began = time.Now().Add(clockError).UnixMilli()
	}
	return c
}

// datingRoute returns one that can say when a call began, which the TypeScript client decides for itself.
func (w *worker) datingRoute() route {
	for {
		if r := w.route(); r != route(w.typeScript) {
			return r
		}
	}
}

// keepForgetting goes on until ctx ends, and until one run has succeeded.
func (n *nemesis) keepForgetting(ctx context.Context) error {
	w := n.load.newWorker(-4)
	return repeatUntil(ctx, time.Second+w.options.Rest/4, func() error {
		_, err := n.persist("forget-ids", pick(w, w.names).name, "--prefix", forgottenPrefix)
		w.judged.count(forgettings)
		return err
	})
}

func tallyNames(counts map[string]int, calls []*call) {
	firstApplied := map[string]string{}
	for _, c := range calls {
		switch first, used := firstApplied[c.Name]; {
		case c.Name == "":
		case c.Reply.Outcome == tooOld && first == c.ID:
			counts[namesTooOld]++
		case c.Reply.Outcome == applied && !used:
			firstApplied[c.Name] = c.ID
		case c.Reply.Outcome == applied && first != c.ID && !c.Reply.Replay:
			counts[namesUsedAgain]++
		}
	}
}
