package front

import (
	"encoding/binary"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/wire"
)

// writeTimes takes the time of each write.
type writeTimes chan time.Time

func (w writeTimes) Write(p []byte) (int, error) {
	w <- time.Now()
	return len(p), nil
}

func TestAnswersShareAWriteWithinTheClientsSlack(t *testing.T) {
	const gap = time.Millisecond
	for name, c := range map[string]struct {
		slack                       uint64
		owed, answers, size, writes int
		first                       time.Duration
	}{
		"no slack":         {0, 3, 3, 1, 3, 0},
		"all are answered": {20, 3, 3, 1, 1, 2 * gap},
		"one is not":       {20, 4, 3, 1, 1, 20 * gap},
		"enough are":       {20, 99, wire.EnoughCalls + 1, 1, 2, (wire.EnoughCalls - 1) * gap},
		"long answers":     {20, 4, 3, wire.Large, 3, 0},
		"too much slack":   {math.MaxUint64, 2, 1, 1, 1, wire.MostSlack},
	} {
		synctest.Test(t, func(t *testing.T) {
			sender, writes, began := transport.NewSender(math.MaxInt), make(writeTimes, c.answers), time.Now()
			go func() { _ = sender.Run(writes, t.Context().Done()) }()
			to := &Client{sender: sender, bundler: bundler{sender: sender}}
			to.Frame(wire.SlackShard, binary.AppendUvarint(nil, c.slack), nil)
			to.owed.Store(int64(c.owed))
			for range c.answers {
				to.send(0, 1, func(b []byte) []byte { return append(b, make([]byte, c.size)...) })
				time.Sleep(gap)
			}
			if time.Sleep(time.Second); len(writes) != c.writes || sender.Backlog() > 0 {
				t.Fatalf("%s: %d writes have left %d bytes", name, len(writes), sender.Backlog())
			}
			if first := (<-writes).Sub(began); first != c.first {
				t.Errorf("%s: the first write came after %v", name, first)
			}
		})
	}
}
