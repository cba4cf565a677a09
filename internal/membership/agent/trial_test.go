package agent

import (
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/wake"
)

func TestDiskIsUnprovenUntilItKeepsUp(t *testing.T) {
	for name, sick := range map[string]func(write int64) error{
		"slow":    func(int64) error { time.Sleep(cluster.Stall); return nil },
		"full":    func(int64) error { return errors.New("no space") },
		"in fits": func(write int64) error { time.Sleep(time.Duration(write%10/9) * time.Second); return nil },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				trial := trial{due: wake.New()}
				var well atomic.Bool
				var writes atomic.Int64
				go trial.run(t.Context(), func() error {
					if n := writes.Add(1); !well.Load() {
						return sick(n)
					}
					return nil
				}, func() {})
				if time.Sleep(time.Minute); trial.judge(cluster.Stall/2) || writes.Load() > 0 {
					t.Fatal("a disk that never stalled is on trial")
				}
				trial.judge(cluster.Stall)
				if time.Sleep(time.Minute); !trial.judge(0) {
					t.Fatal("an idle disk passed for a sound one")
				}
				well.Store(true)
				time.Sleep(3 * time.Second)
				before := writes.Load()
				if time.Sleep(time.Minute); trial.judge(0) || writes.Load() != before {
					t.Fatal("the trial goes on although the disk is well")
				}
			})
		})
	}
}
