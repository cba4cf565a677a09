package replica

import (
	"time"

	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/replication/front"
	"example.com/catena/internal/storage/store"
)

// slowLineEvery spaces one replica's lines, so that an overloaded node spends nothing on lines that its log would leave out.
const slowLineEvery = time.Second

var statusNames = map[wire.Status]string{
	wire.Applied: "applied", wire.Refused: "refused", wire.Conflict: "conflict", wire.Invalid: "invalid",
	wire.Retryable: "retryable", wire.Unknown: "unknown", wire.TooOld: "too_old",
}

// wantsLine reports whether a call that is answered in this step gets a line in the log. It reads no clock (journal/slow-calls.md).
func (r *replica) wantsLine(arrived time.Duration) bool {
	return r.now-arrived >= r.set.SlowCall && r.set.SlowCall > 0 && r.now >= r.nextSlowLine
}

// noteAnswer takes a call whose reply waits for no entry.
func (r *replica) noteAnswer(call *store.Call, reply []byte) {
	if r.wantsLine(call.Arrived) {
		var sample front.Sample
		sample.Take(call, reply)
		r.logSlow(&sample, call.Confirming)
	}
}

// noteEntry takes an entry whose answers are about to be sent. Its oldest call stands for all.
func (r *replica) noteEntry(p *proposal) {
	if oldest := &p.answers.Oldest; oldest.Client != nil && r.wantsLine(oldest.Arrived) {
		r.logSlow(oldest, r.now-p.began)
	}
}

func (r *replica) logSlow(call *front.Sample, inChain time.Duration) {
	r.nextSlowLine = r.now + slowLineEvery
	kind := "write"
	if call.IsRead() {
		kind = "read"
	}
	partition, id := call.Names()
	caller, took := call.Client.Caller(), r.now-call.Arrived
	inChain = min(inChain, took)
	r.logger.Info("a call was slow", "kind", kind, "partition", partition, "id", id, "certificate", caller.Name, "from", caller.From,
		"outcome", statusNames[call.Status], "took", took.Round(time.Microsecond), "in_chain", inChain.Round(time.Microsecond),
		"in_node", (took - inChain).Round(time.Microsecond), "waited_for", call.Waited)
}
