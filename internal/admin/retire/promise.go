package retire

import (
	"errors"
	"sync"
	"time"
)

// promiseLife is also that of the first order to a member, which counts from before any promise. It covers the two rounds in between.
const promiseLife = 2*answerWithin + time.Second

// Promise keeps a node from thawing a shard between its consent to a retirement and the order.
// The members obey in between, and cannot see the shards. The zero value has promised nothing.
type Promise struct {
	mu      sync.Mutex
	until   time.Time
	thawing int
}

// Give must come before the node looks whether its shards are frozen.
func (p *Promise) Give() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.thawing > 0 {
		return errors.New("a thaw is under way")
	}
	p.until = time.Now().Add(promiseLife)
	return nil
}

// BeginThaw returns a function for when the thaw has committed or failed.
func (p *Promise) BeginThaw() (end func(), _ error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if time.Now().Before(p.until) {
		return nil, errors.New("the cluster is being retired")
	}
	p.thawing++
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.thawing--
	}, nil
}
