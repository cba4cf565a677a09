package catena

import "sync"

// asyncDoubt is how a CommitAsync that ends as ErrUnknown tells its Txn, which the caller may be using or have reset.
type asyncDoubt struct {
	mu sync.Mutex
	// request is the latest Txn.request that has ended so, and began its time.
	request uint64
	began   int64
}

func (d *asyncDoubt) note(request uint64, began int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if request >= d.request {
		d.request, d.began = request, began
	}
}

// takeDoubt leaves t as a blocking Commit would have.
func (t *Txn) takeDoubt() {
	if !t.sentAsync {
		return
	}
	d := t.doubt
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.request == t.request && d.began != 0 && !t.inDoubt {
		if t.inDoubt = true; !t.dated {
			t.began = d.began
		}
	}
}
