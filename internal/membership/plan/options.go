package plan

import (
	"cmp"
	"time"

	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/membership/detect"
)

// Detection has the options that the planner shares with its detector.
type Detection = detect.Options

// Options tune a Planner. A zero field takes its default.
type Options struct {
	Detection
	// StandInGrace is how long a shard waits for a node to return before it is
	// rebuilt elsewhere.
	StandInGrace time.Duration
	// WeighOver is the time over which shards are weighed. It must be long beside a move, which disturbs the readings.
	WeighOver time.Duration
	// FirstNodes is how many nodes the first placement waits for. With zero, or
	// if some never come, it waits until nodes have stopped arriving.
	FirstNodes int
	// FirstLevel is the level that the first placement puts in force, if all nodes know it.
	FirstLevel release.Level
	// Rebuilds is how many copies a node may receive at once.
	Rebuilds int
}

// WithDefaults returns o with its zero fields filled in.
func (o Options) WithDefaults() Options {
	o.Detection = o.Detection.WithDefaults()
	o.StandInGrace = cmp.Or(o.StandInGrace, 5*time.Minute)
	o.WeighOver = cmp.Or(o.WeighOver, 150*time.Second)
	o.Rebuilds = cmp.Or(o.Rebuilds, 2)
	return o
}

// HeartbeatEvery is Detection.HeartbeatEvery for that many nodes, or for those that are expected.
func (o Options) HeartbeatEvery(nodes int) time.Duration {
	return o.Detection.HeartbeatEvery(max(nodes, o.FirstNodes))
}
