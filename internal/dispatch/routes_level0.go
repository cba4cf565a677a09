package dispatch

import (
	"strings"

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

// explainOldNodes names the level in the reply to a call that an old node has found invalid, since it can only call it malformed.
// The client refuses no such call by itself: its map may be from before the upgrade.
func (r *routes) explainOldNodes(done []*Call) {
	if !r.mayHaveOldNodes() {
		return
	}
	for _, k := range done {
		if status, _ := wire.Peek(k.Reply); status != wire.Invalid {
			continue
		}
		var o wire.Outcome
		if o.Decode(new(wire.NewDecoder(k.Reply))); !strings.Contains(o.Message, wire.ErrMalformed.Error()) {
			continue
		}
		request := k.Decoded()
		ops, _, _ := request.Parse(nil) // the client has checked it
		if err := request.CheckLevel0(ops); err != nil {
			o.Message = err.Error()
			k.Reply = o.Append(nil)
		}
	}
}
