package dispatch

import "example.com/catena/internal/base/wire"

// mayBeginAgain reports whether a reply asks for another wire.Request.Began, and no write with the present one can have run.
func (k *Call) mayBeginAgain(reply []byte) bool {
	return !k.Dated && (!k.InDoubt || k.Kind == wire.KindResolve) && wire.BeginAt(reply) != 0
}

// beginAgain takes such a call, which has left its lane.
func (d *Dispatcher) beginAgain(k *Call, now instant) {
	request := k.Decoded()
	request.Began = wire.BeginAt(k.Reply)
	k.Request, k.Reply = request.Append(nil), nil
	d.reroute(k, now)
}
