package main

import (
	"cmp"
	"fmt"
	"time"

	"example.com/catena/internal/check/sim"
)

const drillRow = "%-28s %6v %8v %7v %7v %7v %7v %16v %16v %7v %7v %7v  %v\n"

// drill prints each step as it ends, since a large one takes a while.
func (f *flags) drill() error {
	o := sim.DrillOptions{Seed: f.Seed, Nodes: cmp.Or(int(f.Nodes), 3000), PacketRate: int(f.LeaderPackets), LeaderDiesAfter: f.LeaderDiesAfter}
	o.Shards = cmp.Or(int(f.Shards), 2*o.Nodes)
	fmt.Printf("A simulation, not a measurement: %+v\n", o)
	fmt.Println("Times are virtual, in ms. The leader's messages are a total / those in the busiest 100 ms.")
	fmt.Printf(drillRow, "machines", "shards", "stranded", "median", "p99", "longest", "epochs", "received", "sent", "queue", "whole", "length", "target")
	return sim.Drill(o, func(s sim.Step) {
		verdict := "-"
		switch {
		case s.Target == 0:
		case s.Wait(100) <= s.Target:
			verdict = s.Target.String() + ": met"
		default:
			verdict = s.Target.String() + ": MISSED"
		}
		fmt.Printf(drillRow, s.Name, len(s.Waits), s.Stranded, millis(s.Wait(50)), millis(s.Wait(99)), millis(s.Wait(100)), s.Epochs,
			traffic(s.Received), traffic(s.Sent), millis(s.LongestQueue), millis(s.Whole), millis(s.Length), verdict)
	})
}

func millis(d time.Duration) string {
	if d == 0 {
		return "-"
	}
	return fmt.Sprint(d.Round(time.Millisecond).Milliseconds())
}

func traffic(t sim.Traffic) string { return fmt.Sprintf("%d / %d", t.Total, t.Busiest100ms) }
