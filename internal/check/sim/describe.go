package sim

import (
	"fmt"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/replication/chain"
)

func (r *replica) logf(format string, args ...any) {
	if r.trace != nil {
		r.world.logf("%s shard %d %s", r.node.name, r.shard.id, fmt.Sprintf(format, args...))
	}
}

func describeMessage(m *chain.Message) string {
	if m == nil {
		return "a limit on writes"
	}
	switch m.Kind {
	case chain.KindEntries:
		return fmt.Sprintf("e%d entries %d+%d mark %d commit %d table %v", m.Epoch, m.First, len(m.Payloads), m.Mark, m.Commit, m.Table)
	case chain.KindResend:
		return fmt.Sprintf("e%d resend from %d", m.Epoch, m.First)
	case chain.KindReceipt:
		return fmt.Sprintf("e%d receipt next %d synced %d", m.Epoch, m.First, m.Mark)
	case chain.KindReturn:
		return fmt.Sprintf("e%d return mark %d", m.Epoch, m.Mark)
	case chain.KindQuery:
		return fmt.Sprintf("e%d query round %d", m.Epoch, m.Round)
	default:
		return fmt.Sprintf("e%d ack round %d commit %d floor %d", m.Epoch, m.Round, m.Commit, m.Floor)
	}
}

func describeReport(report cluster.Report) string {
	holdings := report.Holdings
	// A nested pointer would print as an address, which differs from run to run.
	report.Holdings = nil
	return fmt.Sprintf("%+v %+v", report, holdings)
}

func describeConfig(c *cluster.Config) string {
	text := fmt.Sprintf("shard %d epoch %d open %v", c.Shard, c.Epoch, c.Open)
	for _, m := range c.Members {
		text += fmt.Sprintf(" %v:%s", m.Peer, m.Role)
	}
	if c.Recovery != nil {
		text += fmt.Sprintf(" sealed, asked %v, assembly %+v", c.Recovery.Asked, c.Recovery.Assembly)
	}
	if len(c.Late) > 0 {
		text += fmt.Sprintf(" late %v", c.Late)
	}
	if len(c.Discard) > 0 {
		text += fmt.Sprintf(" discard %v", c.Discard)
	}
	if len(c.Drop) > 0 {
		text += fmt.Sprintf(" drop %v", c.Drop)
	}
	return text
}
