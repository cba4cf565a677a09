package promises

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"example.com/catena"
)

// The bursts go on for several times the 1.5 s after which an overload shortens a client's queue.
const (
	burstCount = 20
	burstGap   = 400 * time.Millisecond
)

// checkBursts demands that an otherwise idle shard takes regular bursts of asynchronous calls.
// Each is answered before the gap begins, so no queue ever stands.
func (l *workload) checkBursts() error {
	if l.options.Burst == 0 {
		return nil
	}
	route, err := l.dial(strings.Join(l.addresses, ","), false)
	if err != nil {
		return err
	}
	defer route.client.Close()
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	name := l.prefix + "bursts"
	for i := range burstCount {
		var group sync.WaitGroup
		var failure atomic.Pointer[error]
		done := func(_ catena.Result, err error) {
			if err != nil {
				failure.Store(&err)
			}
			group.Done()
		}
		for range l.options.Burst {
			group.Add(1)
			if err := route.client.CommitAsync(ctx, catena.NewTxn(name).Add("n", 1).Put("padding", make([]byte, 64)), done); err != nil {
				done(catena.Result{}, err)
			}
		}
		group.Wait()
		if err := failure.Load(); err != nil {
			return fmt.Errorf("burst %d of %d calls to an idle shard: %w", i+1, l.options.Burst, *err)
		}
		time.Sleep(burstGap)
	}
	total, err := route.client.Get(ctx, name, "n")
	if err != nil {
		return err
	}
	if want := int64(burstCount * l.options.Burst); total.Counter != want {
		return fmt.Errorf("bursts of %d adds in all left a count of %d", want, total.Counter)
	}
	l.logf("%d bursts of %d calls were applied", burstCount, l.options.Burst)
	return nil
}
