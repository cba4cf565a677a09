package promises

import (
	"cmp"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"
)

const (
	promiseLogged = "the audit names whoever has cleared a partition or given a command"

	loggedClears   = "clears in the audit"
	loggedCommands = "commands in the audit"
	unloggedAtKill = "audit lines lost in a kill"

	// logLag is how long a line may wait in a server for its turn to be written. A kill takes those with it.
	logLag = int64(time.Second)
)

// An auditLine has the fields of one, and its time on the history's clock.
type auditLine struct {
	at     int64
	fields map[string]string
}

// An auditTrail is what all servers have logged. The names are those in the callers' certificates.
type auditTrail struct {
	lines             []auditLine
	halts             []int64
	game, admin, node string
}

var logField = regexp.MustCompile(`(\w+)=("(?:[^"\\]|\\.)*"|\S*)`)

func (c *cluster) readTrail(began time.Time) (trail auditTrail, _ error) {
	if c.certs != "" {
		trail.game, trail.admin, trail.node = "game", "admin", "node"
	}
	for _, p := range c.nodes {
		for _, at := range p.halts {
			trail.halts = append(trail.halts, int64(at.Sub(began)))
		}
		log, err := os.ReadFile(p.Log)
		if err != nil {
			return trail, err
		}
		trail.parse(string(log), began)
	}
	return trail, nil
}

func (t *auditTrail) parse(log string, began time.Time) {
	for text := range strings.Lines(log) {
		if !strings.Contains(text, " level=AUDIT ") {
			continue
		}
		fields := map[string]string{}
		for _, match := range logField.FindAllStringSubmatch(text, -1) {
			fields[match[1]] = strings.Trim(match[2], `"`)
		}
		if at, err := time.Parse(time.RFC3339, fields["time"]); err == nil {
			t.lines = append(t.lines, auditLine{int64(at.Sub(began)), fields})
		}
	}
}

// checkTrail comes after the last call.
func (n *nemesis) checkTrail() error {
	if n.load.options.From != "" {
		return nil
	}
	trail, err := n.readTrail(n.load.began)
	if err == nil {
		trail.check(n.load.all(), &n.load.judged)
	}
	return err
}

func (t *auditTrail) check(calls []*call, j *judged) {
	lines := map[string][]auditLine{}
	for _, l := range t.lines {
		about := l.fields["msg"] + l.fields["partition"] + l.fields["id"]
		lines[about] = append(lines[about], l)
		if name := l.fields["certificate"]; l.fields["applies"] == "true" && name != t.game && name != t.node && name != t.admin {
			j.fail(promiseLogged, l.fields["partition"], "a clear is put down to %q, who made none", name)
		}
	}
	for _, c := range calls {
		about := c.Kind
		has := func(field, value string) bool {
			return slices.ContainsFunc(lines[about], func(l auditLine) bool {
				return l.fields[field] == value && l.at <= c.End+int64(clockSlack) && l.at >= c.Start-int64(clockSlack)
			})
		}
		var kind string
		switch {
		case c.Reply.Outcome != applied || c.Reply.Replay:
			continue
		case c.Kind == freezeCall || c.Kind == thawCall:
			if has("certificate", t.admin) {
				kind = loggedCommands
			}
		case !c.clears():
			continue
		default:
			if about = "clear_partition" + c.Partition + c.ID; has("certificate", t.game) && has("applies", "true") {
				kind = loggedClears
			}
		}
		if kind == "" && !slices.ContainsFunc(t.halts, func(at int64) bool { return at >= c.Start && at <= c.End+logLag }) {
			j.fail(promiseLogged, c.Partition, "%v has only the lines %v", c, lines[about])
		} else {
			j.count(cmp.Or(kind, unloggedAtKill))
		}
	}
}

// clears reports whether the call does, whichever of its bodies has run.
func (c *call) clears() bool {
	return len(c.Bodies) > 0 && !slices.ContainsFunc(c.Bodies, func(b *body) bool {
		return !slices.ContainsFunc(b.Ops, func(o op) bool { return o.Kind == "delete_prefix" && o.Key == "" })
	})
}
