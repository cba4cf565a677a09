package promises

import (
	"strings"
	"testing"
	"time"
)

func TestEachFaultOfTheAuditIsFound(t *testing.T) {
	const log = `time=1970-01-01T00:00:10.100Z level=AUDIT msg=clear_partition certificate=game partition=p id=wipe
time=1970-01-01T00:00:10.200Z level=AUDIT msg=clear_partition certificate=node partition=p id=wipe applies=true
time=1970-01-01T00:00:20.100Z level=AUDIT msg=freeze certificate=admin shard=0
`
	wipe := write("wipe", 1, op{Kind: "delete_prefix"}).at(10, 11, done(1))
	wipe.Partition = "p"
	calls := []*call{wipe, (&call{Kind: freezeCall}).at(20, 21, done(0))}
	for name, c := range map[string]struct {
		old, spoiled string
		kill         int64
		want         string
	}{
		"none":                       {"", "", 0, ""},
		"no caller":                  {"=game", "=node", 0, promiseLogged},
		"another game":               {"=node", "=neighbour", 0, promiseLogged},
		"another ID":                 {"id=wipe", "id=other", 0, promiseLogged},
		"a clear that seems refused": {"=true", "=false", 0, promiseLogged},
		"another command's line":     {":20.", ":15.", 0, promiseLogged},
		"a line lost in a kill":      {"AUDIT msg=freeze", "", 21, ""},
		"one lost long before it":    {"AUDIT msg=freeze", "", 23, promiseLogged},
	} {
		trail, found := auditTrail{halts: []int64{c.kill * 1e9}, game: "game", admin: "admin", node: "node"}, new(judged)
		trail.parse(strings.ReplaceAll(log, c.old, c.spoiled), time.Unix(0, 0))
		trail.check(calls, found)
		wantBroken(t, name, c.want, found.violations)
	}
}
