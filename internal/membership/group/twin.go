package group

import (
	"context"
	"fmt"
	"net/http"

	"golang.org/x/sync/errgroup"

	"example.com/catena/internal/base/net/transport"
)

// A seat belongs to an address, and a cloned machine advertises that of its original. Two processes
// in one seat could each give its vote. So a member asks whom the others find at its address.

const echoPath = "/internal/raft/echo"

// serveEcho passes on the answer of the process that this member reaches at the caller's address.
func (g *Group) serveEcho(w http.ResponseWriter, r *http.Request) {
	address := r.Header.Get(senderHeader)
	if g.disk.standing().Committed.id(address) == 0 {
		http.Error(w, "the caller is not a member", http.StatusConflict)
		return
	}
	a, err := g.ask(r.Context(), address, askPath, surveyTimeout)
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	transport.WriteJSON(w, a)
}

// checkAlone fails if a member that has answered q reaches another process at this one's address, and that has had a leader.
func (g *Group) checkAlone(ctx context.Context, q *inquiry) error {
	var asking errgroup.Group
	for _, witness := range q.known() {
		asking.Go(func() error {
			// A witness that cannot tell holds nobody up.
			body, _ := g.post(ctx, witness.Address, echoPath, nil, surveyTimeout)
			if a, err := decodeAnswer(body); err == nil && a.Run != q.self.Run && a.Settled {
				return fmt.Errorf("process %d with the folder %q is the member at %s, and is still running: stop one of the two", a.PID, a.Dir, a.Address)
			}
			return nil
		})
	}
	return asking.Wait()
}
