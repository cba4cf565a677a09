package verify

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"example.com/catena/internal/base/cluster"
)

func TestAComparisonWaitsForTheOneUnderWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := &Verifier{Map: func() *cluster.Map { return nil }}
		end, err := v.takeTurn(t.Context(), 0)
		if err != nil {
			t.Fatal(err)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if _, err := v.compare(ctx, 0); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("beside another, it gave %v", err)
		}
		time.AfterFunc(time.Hour, end)
		if _, err := v.takeTurn(t.Context(), 0); err != nil {
			t.Errorf("after the other, it gave %v", err)
		}
	})
}
