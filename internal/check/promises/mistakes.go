package promises

import (
	"errors"
	"fmt"
	"math"
	"os/exec"
	"strings"
	"time"
)

// mistakes sends by each route what a wrong sign or an unset variable makes of a call.
// Each must be invalid, and neither change the gold nor use the ID up.
func (m *limits) mistakes(routes ...route) {
	const gold = "gold"
	for i, r := range routes {
		send := func(id string, ops ...op) reply {
			c := &call{Kind: commitCall, Partition: m.partition, ID: id, Bodies: []*body{{Ops: ops}}}
			m.settle(func() bool {
				r.send(m.ctx, c)
				return c.Reply.Outcome == unknown
			})
			return c.Reply
		}
		id, reward := fmt.Sprint("mistake-", i), unbounded(gold, 1)
		m.expect("a start by "+r.name(), applied, send(id+"-start", op{Kind: "set_counter", Key: gold, N: 10}))
		for what, got := range map[string]reply{
			"a negative price":   send(id, reward, op{Kind: "spend", Key: gold, N: -1}),
			"the lowest price":   send(id, reward, op{Kind: "spend", Key: gold, N: math.MinInt64}),
			"an empty key":       send(id, reward, op{Kind: "delete"}),
			"an empty commit":    send(id),
			"a write with no ID": send("", reward),
			"an empty new name":  send(id, reward, op{Kind: "move_to", Key: gold}),
		} {
			m.expect(what+" by "+r.name(), invalid, reply{Outcome: got.Outcome, Message: got.Message})
		}
		m.expect("a price above the gold by "+r.name(), refused+" BELOW_FLOOR", send(id+"-dear", op{Kind: "spend", Key: gold, N: 11}))
		began := time.Now()
		got := send(id, op{Kind: "spend", Key: gold, N: 10})
		if got.Outcome != applied || got.Replay && !m.mayHaveBeenResent(began) || show(got.Counters) != "[0]" {
			m.failures = append(m.failures, fmt.Errorf("after the mistakes by %s, spending all gold under their ID gave %+v", r.name(), got))
		}
	}
}

// checkCommand demands that the catena command exits with 0 only for an applied write or an answered read.
func (o *operator) checkCommand() error {
	const refusal, missing, mistake = 3, 4, 8
	partition := o.load.prefix + "command"
	for _, test := range []struct {
		code int
		args []string
	}{
		{0, []string{"add", "gold", "10"}},
		{refusal, []string{"spend", "gold", "11", "--id", "dear"}},
		{refusal, []string{"resolve", "--id", "dear"}},
		{refusal, []string{"resolve", "--id", "never sent"}},
		{mistake, []string{"spend", "gold", "1", "--id", "dear"}},
		{mistake, []string{"spend", "--", "gold", "-1"}},
		{mistake, []string{"delete", "", "--prefix"}},
		{missing, []string{"get", "silver"}},
		{0, []string{"spend", "gold", "10"}},
		{refusal, []string{"spend", "gold", "1"}},
		{0, []string{"clear"}},
		{missing, []string{"get", "gold"}},
	} {
		output, err := o.tool(append([]string{test.args[0], partition}, test.args[1:]...)...)
		code := 0
		if exit, is := errors.AsType[*exec.ExitError](err); is {
			code = exit.ExitCode()
		} else if err != nil {
			return err
		}
		if code != test.code {
			return fmt.Errorf("catena %q exited with %d, not %d: %s", test.args, code, test.code, strings.TrimSpace(string(output)))
		}
	}
	return nil
}
