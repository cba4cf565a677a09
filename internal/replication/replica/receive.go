package replica

// receive gives the chain the step's messages.
func (r *replica) receive() {
	if in := &r.follower; in.turnedAway > 0 {
		if in.keepPlace(r); r.hasRoomFor(in.turnedAway) {
			in.turnedAway = 0
			r.chain.LinkReset(in.predecessor)
		}
	}
	m := &r.message
	for _, in := range r.batch.messages {
		if r.receiveBesideChain(in.body) {
			in.buffer.Release()
			continue
		}
		if err := m.Decode(in.body); err != nil {
			r.logger.Warn("message dropped", "from", in.from, "error", err)
			continue
		}
		bytes := 0
		for _, payload := range m.Payloads {
			bytes += len(payload)
		}
		r.set.beginAppend(bytes)
		r.follower.keepToRoom(r, in.from, m)
		r.source = in.buffer
		r.chain.Receive(in.from, m)
		r.set.endAppend(bytes)
		clear(m.Payloads)
		in.buffer.Release()
	}
	r.source = nil
	clear(r.batch.messages)
}

// receiveBesideChain takes a message that is not for the chain's state machine, and reports whether it is one.
func (r *replica) receiveBesideChain(message []byte) bool {
	if len(message) < 2 {
		return false
	}
	switch message[0] {
	case letterKind, passedOnKind:
		r.hear(message)
	case parcelKind:
		r.receiveParcel(message[1:])
	case receiptKind:
		r.receiveReceipt(message[1:])
	default:
		return false
	}
	return true
}
