package replica

import (
	"log/slog"
	"regexp"
	"strings"
	"testing"
	"time"

	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
)

// The head's clock is set far ahead, so that it moves only when the test moves it.
func TestASlowCallLeavesALine(t *testing.T) {
	const slow = 100 * time.Millisecond
	r := newRig(t)
	a, b := r.start("a"), r.start("b")
	r.open(1, a.as(cluster.Full), b.as(cluster.Full))
	var log strings.Builder
	a.inside(func(head *replica) {
		head.set.SlowCall, head.logger = slow, slog.New(slog.NewTextHandler(&log, nil))
		head.advanceClock(head.wall.Add(time.Hour))
	})
	expectLog := func(pattern string) {
		t.Helper()
		var got string
		a.inside(func(*replica) { got = log.String(); log.Reset() })
		if !regexp.MustCompile(`^` + pattern + `$`).MatchString(got) {
			t.Errorf("the log has %q, want %s", got, pattern)
		}
	}
	c, stepTail := a.connectAs(transport.Caller{Name: "game", From: "there"}), b.stepByHand()
	await := func(tag wire.Tag) { stepUntil(r, stepTail, func() bool { return c.reply(tag) != nil }) }
	clock := func() (now time.Duration) {
		a.inside(func(head *replica) { now = head.now })
		return now
	}
	// holdUp lets two seconds pass while the head waits for the tail.
	holdUp := func(tag wire.Tag) {
		r.until("the call is in the chain", func() (sent bool) {
			a.inside(func(head *replica) {
				if sent = head.writes.calls+len(head.reads.confirming) > 0; sent {
					head.advanceClock(head.wall.Add(2 * time.Second))
				}
			})
			return sent
		})
		await(tag)
	}

	await(c.sendAt(clock(), time.Minute, put("quick", "key", 1)))
	await(c.sendAt(clock(), time.Minute, get("key")))
	expectLog(``)

	const line, caller = `\S+ level=INFO msg="a call was slow" `, ` certificate=game from=there outcome=applied `
	holdUp(c.sendAt(clock()-slow, time.Minute, put("order\n\x1b[2J level=AUDIT", "key", 5000)))
	expectLog(line + `kind=write partition=p id="order\\n\\x1b\[2J level=AUDIT"` + caller + `took=2.1s in_chain=2s in_node=100ms waited_for=(queue|store)\n`)

	await(c.sendAt(clock()-slow, time.Minute, increment("too soon after the last line")))
	expectLog(``)

	holdUp(c.sendAt(clock(), time.Minute, get("key")))
	expectLog(line + `kind=read partition=p id=""` + caller + `took=2s in_chain=2s in_node=0s waited_for=(queue|store)\n`)
}
