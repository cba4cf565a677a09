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
		if isLetter(in.body) {
			r.hear(in.body)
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
