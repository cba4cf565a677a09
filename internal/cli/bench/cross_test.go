package bench

import (
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"
	"time"

	"example.com/catena"
	"example.com/catena/internal/gateway"
)

func TestATradeIsOneRequestInGoAndInTheSchema(t *testing.T) {
	message, random := newTradeMessage(), rand.New(rand.NewPCG(1, 2))
	for _, house := range []House{HouseAuction, HouseFees, ""} {
		workload := Reference()
		workload.Realms, workload.Players, workload.Cross, workload.House, workload.NamedIDs = 3, 5, 0.25, house, true
		b, err := New(Config{Workload: workload})
		if err != nil {
			t.Fatal(err)
		}
		crossed := 0
		for range 1000 {
			trade := b.picker.trade(random, 1)
			converted, err := gateway.Txn(message.fill(b.world, &trade).GetCommit())
			// A message with no began_at_ms says that its beginning is unknown.
			if built := (&caller{Bench: b}).build(&trade).BegunAt(time.Time{}); err != nil || !reflect.DeepEqual(built, converted) {
				t.Fatalf("%+v is %v in Go, and %v in the schema, with the error %v", trade, built, converted, err)
			}
			if trade.sellersRealm() != 1 {
				crossed++
			}
		}
		if crossed < 200 || crossed > 300 {
			t.Errorf("%d of 1,000 trades crossed", crossed)
		}
	}
}

func TestCrossingTradesHaveALimitOfTheirOwn(t *testing.T) {
	g := (&Workload{Trades: Trades{CrossP99: 25 * time.Millisecond}}).goal(usualLimit)
	for _, c := range []struct {
		local, cross time.Duration
		want         string
	}{{9, 24, ""}, {11, 24, "trade: the p99 is above 10ms"}, {9, 26, "cross: the p99 is above 25ms"}} {
		var r recorder
		r.record(&slot{kind: kindTrade, ending: ending{ended: c.local * time.Millisecond}}, catena.Applied, 0, time.Second)
		r.record(&slot{kind: kindCross, ending: ending{ended: c.cross * time.Millisecond}}, catena.Applied, 0, time.Second)
		m := &Measurement{Duration: time.Second, Tallies: map[string]*tally{"trade": &r.tallies[kindTrade], "cross": &r.tallies[kindCross]}}
		if got := g.miss(m, true); got != c.want || m.Summary().AppliedPerS != 2 {
			t.Errorf("got %q and %v trades a second, want %q and 2", got, m.Summary().AppliedPerS, c.want)
		}
		m.Goal, m.Rate = g, 2
		for name, f := range m.Summary().Calls {
			if missed := strings.HasPrefix(c.want, name); missed && name+": "+f.Verdict != c.want || !missed && f.Verdict != VerdictHolds {
				t.Errorf("the verdict on %s is %q, where that on all is %q", name, f.Verdict, c.want)
			}
		}
	}
}
