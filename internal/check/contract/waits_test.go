package contract

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"sync"
	"time"

	"example.com/catena"
)

// A gateway may turn calls away once their shard has answered none for stalledAfter, and remembers that for stallRemembered.
const (
	stalledAfter    = 500 * time.Millisecond
	stallRemembered = 2 * time.Second
)

// The TypeScript client sends a call again after so long a silence. A conflict or an invalid request is then unknown.
const resentAfter = 2 * time.Second

var (
	saysStall  = regexp.MustCompile(`the shard does not answer|calls that wait for this shard`)
	saysNoRoom = regexp.MustCompile(`no room for more gRPC and JSON calls`)
	saysResent = regexp.MustCompile(`since an attempt may have arrived; the call ended with: (invalid|conflict)`)
)

// waits times the calls through one gateway. A paused head or a busy test machine makes them wait before any epoch has changed.
type waits struct {
	mu sync.Mutex
	// begun has the starts of those in progress, and longEnded the last end of one that took stalledAfter.
	begun     []time.Time
	longEnded time.Time
}

// sharedCalls is for the shared cluster.
var sharedCalls waits

// attempt makes a call. It also reports whether it was turned away, or left in doubt, for a reason that the calls' times bear out.
func (w *waits) attempt(ctx context.Context, via caller, call string, request []byte) (reply []byte, turnedAway bool, err error) {
	w.mu.Lock()
	began := time.Now()
	w.begun = append(w.begun, began)
	w.mu.Unlock()

	reply, err = via(ctx, call, request)

	w.mu.Lock()
	defer w.mu.Unlock()
	stalled := time.Since(w.begun[0]) >= stalledAfter || began.Sub(w.longEnded) < stallRemembered
	took, i := time.Since(began), slices.Index(w.begun, began)
	if w.begun = slices.Delete(w.begun, i, i+1); took >= stalledAfter {
		w.longEnded = time.Now()
	}
	waitedForMemory := took >= catena.DefaultTimeout && saysNoRoom.MatchString(fmt.Sprint(string(reply), err))
	resent := took >= resentAfter && saysResent.Match(reply)
	return reply, waitedForMemory || resent || stalled && err == nil && saysStall.Match(reply), err
}
