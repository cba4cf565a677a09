package control

import (
	"errors"
	"sync"
	"time"

	"example.com/catena/internal/backup/protocol"
)

// A part may wait hours for its turn to be scanned, while its head keeps the files that later writes replace.
// A command that is stopped leaves its connections open, so only its reminders show that it will come.

const remindEvery = protocol.UnreadTimeout / 10

// turn keeps reminders off a connection whose scan has begun.
type turn struct {
	sync.Mutex
	begun bool
}

func (t *turn) begin() {
	t.Lock()
	defer t.Unlock()
	t.begun = true
}

// keepWanted reminds the part's head until the scan begins or the connection fails. The scan reports such a failure.
func (p *Part) keepWanted() {
	time.AfterFunc(remindEvery, func() {
		p.turn.Lock()
		defer p.turn.Unlock()
		if !p.turn.begun && errors.Join(p.Conn.SetWriteDeadline(time.Now().Add(scanTimeout)), p.Conn.Send(protocol.KindWait, nil)) == nil {
			p.keepWanted()
		}
	})
}
