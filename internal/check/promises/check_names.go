package promises

import (
	"slices"
	"strings"
	"time"
)

const (
	promiseKept = "a name stays taken for as long as its commit says"
	promiseFree = "a name is turned away only once it has been used"
)

func (c *call) mayBeForgotten() bool { return strings.HasPrefix(c.Name, forgottenPrefix) }

// metAnother reports whether the attempt found its name taken by another call, and so says nothing of its own.
func (c *call) metAnother() bool { return c.Name != "" && c.Reply.Reason == idReused }

// checkNames judges the calls that share a name against each other. fateOf has judged the attempts of each.
func (k *checker) checkNames(writes []*call, fates []*fate) {
	shared := slices.DeleteFunc(slices.Clone(writes), func(c *call) bool { return c.Name == "" })
	for _, calls := range groupBy(shared, func(c *call) string { return c.Name }) {
		for _, c := range calls {
			took := func(other *call) bool { return other.ID != c.ID && other.mayHaveRun() && other.Start < c.End }
			if c.metAnother() && !slices.ContainsFunc(calls, took) {
				k.fail(promiseFree, "no other call can have taken the name of %v", c)
			}
		}
	}
	earlier := map[string][]*fate{}
	for _, f := range fates {
		c := f.calls[0]
		if c.Name == "" || c.mayBeForgotten() {
			continue
		}
		for _, other := range earlier[c.Name] {
			if !f.mayFollow(other) && !other.mayFollow(f) {
				k.fail(promiseKept, "both have run: %v\n  and %v", other.calls, f.calls)
			}
		}
		earlier[c.Name] = append(earlier[c.Name], f)
	}
}

// mayFollow reports whether f can have come after the end of the other's name. Deadlines are in whole milliseconds.
func (f *fate) mayFollow(other *fate) bool {
	return f.end >= other.start+int64(other.calls[0].Keep-2*time.Millisecond)
}

// staysDone reports whether a late attempt of a call that had this outcome has not run again.
func staysDone(first, again reply) bool {
	return again.Outcome == tooOld || again.Reason == idReused || again.Replay && again.Outcome == first.Outcome && (again.Version == first.Version || first.Version == 0)
}
