package store

import (
	"fmt"
	"testing"
	"time"

	"example.com/catena/internal/storage/cross"
)

func TestConfirmedCommitsDoNotDelayTheRepeatOfALostOne(t *testing.T) {
	o := newOffice(t)
	move := func(key string) {
		o.begin("home", put(key, make([]byte, 500<<10)))
		o.begin("home", moveTo(key, "p"))
		o.carryAll()
	}
	for i := range 20 {
		move(fmt.Sprint(i))
	}
	o.lose = func(m *cross.Message) bool { return m.Verb == cross.Commit }
	move("lost")
	o.lose = nil
	o.pass(500 * time.Millisecond)
	o.wantNothingPending()
}
