package catena

import (
	"errors"
	"sync"
)

// past is what the commits of one call have met so far. After any of these, not even the cluster moves the call's beginning.
type past struct {
	// answered says that one has met the ID's outcome, or its end, and inDoubt that one has ended unknown.
	answered, inDoubt bool
	// moved says that one has taken the beginning that the cluster offered. A second offer could take the call past a resolve that has stopped it.
	moved bool
}

func pastOf(err error) past {
	e, failed := errors.AsType[*Error](err)
	return past{answered: !failed || e.recorded(), inDoubt: failed && e.Outcome == Unknown}
}

func (p *past) add(other past) {
	*p = past{p.answered || other.answered, p.inDoubt || other.inDoubt, p.moved || other.moved}
}

// asyncEnds is how a CommitAsync tells its Txn, which the caller may be using or have reset, how it has ended.
type asyncEnds struct {
	mu sync.Mutex
	// request is the latest Txn.request of which one has ended. The other fields are about that.
	request uint64
	untaken int
	began   int64
	past
}

func (e *asyncEnds) note(request uint64, began int64, met past) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if request < e.request {
		return
	} else if request > e.request {
		e.request, e.untaken, e.past = request, 0, past{}
	}
	if e.untaken++; e.past == (past{}) {
		e.began = began
	}
	e.add(met)
}

// takeEnds leaves t as blocking Commits would have.
func (t *Txn) takeEnds() {
	if t.unseen == 0 {
		return
	}
	e := t.ends
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.request != t.request || e.untaken == 0 {
		return
	}
	if !t.dated && t.past == (past{}) {
		t.began = e.began
	}
	t.unseen, e.untaken = t.unseen-e.untaken, 0
	t.past.add(e.past)
}
