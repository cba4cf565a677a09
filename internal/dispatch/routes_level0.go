package dispatch

import (
	"example.com/catena/internal/base/release"
	"example.com/catena/internal/base/wire"
)

// mayHaveOldNodes reports whether a node may be one that neither holds long answers back nor gives the map on a link.
func (r *routes) mayHaveOldNodes() bool { return r.chart.Levels.InForce < release.Level1 }

// fitOldNodes takes from a call that is in no lane the time of its beginning, if a node may be unable to decode that.
func (r *routes) fitOldNodes(k *Call) {
	if !wire.HasBegan(k.Request) || !r.mayHaveOldNodes() {
		return
	}
	if request := k.Decoded(); request.Keep == 0 {
		request.Began = 0
		k.Request = request.Append(nil)
	}
}
