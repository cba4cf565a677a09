package cross

import (
	"time"

	"example.com/catena/internal/base/protocol/wire"
)

// crossing is a call over several partitions at its home.
type crossing struct {
	label    Label
	past     Past
	attempts []attempt
	// heldSince is when the oldest voucher was counted, if any is.
	heldSince time.Duration
	// patience is how long the call keeps those while it waits for another partition.
	// nextPatience is for when it asks the guests again that it has freed. It is at least twice as long, and twice what they took.
	patience, nextPatience time.Duration
	// declined is the reply of a guest that has taken no hold.
	declined []byte
	// room is the memory for the replies, once that is more than usual.
	room int
	// answer is kept by Recheck.
	answer []byte

	// A trade needs no other memory than this.
	oneAttempt [1]attempt
	fewBytes   [192]byte
}

// attempt is the wish for one guest's hold. A guest that gives way gets a new one, and the other guests keep theirs.
type attempt struct {
	turn               *Turn
	partition, request []byte
	share              int
	// room is the ReplySize of its Prepare, and needs the length of the last reply that the guest has had.
	room, needs int
	// live says that the name is in use. Otherwise the guest is asked only once the others have voted.
	live bool
	name Name
	// took is how long after asked its vote was counted.
	asked, took time.Duration
	repeater
	// voucher is set once a vote is counted.
	voucher wire.Version
	reply   []byte
	urgent  bool
	// unheld is as in that vote, and firstVoucher the one that Recheck has found.
	unheld       bool
	firstVoucher wire.Version
	// leaders counts the holds that its vote rests on, and that are not decided.
	leaders   int
	followers []follower
}

// announcement is what a head knows of a decision's Commits. It is zero for one that the head has inherited.
type announcement struct {
	repeater
	// done has a bit for each guest that has said so.
	done uint16
}

// Crosses reports whether Begin has been called.
func (t *Turn) Crosses() bool { return t.crossing != nil }

// Begin sends each guest its part of a call.
func (h *Head) Begin(t *Turn, call *Whole, past Past) {
	guests := call.Partitions[1:]
	if t.spare == nil {
		t.spare = new(crossing)
	}
	c := t.spare
	c.label, c.patience, t.crossing = appendLabel(c.fewBytes[:0], call.Request, call.Partitions), h.patience(), c
	c.past, c.attempts = past, append(c.oneAttempt[:0], make([]attempt, len(guests))...)
	room := c.label[len(c.label):]
	h.leaveLine(t)
	for i := range guests {
		a := &c.attempts[i]
		a.turn, a.request, a.share = t, call.appendPart(room, i+1), call.Share(i+1)
		a.partition, room = wire.PartitionOf(a.request), a.request[len(a.request):]
		if h.charge(t, len(a.request)); call.Request.Kind == wire.KindRead {
			a.room = usualReplies / len(guests)
		}
		h.ask(a)
	}
}

func (h *Head) ask(a *attempt) {
	a.live, a.name, a.repeater = true, h.newName(), repeater{}
	a.asked = h.now
	h.attempts.put(a.name, a)
	h.solicit(a)
}

func (h *Head) solicit(a *attempt) {
	c := a.turn.crossing
	h.send(&Message{
		Verb: Prepare, To: a.partition, From: c.label.Home(), Name: a.name, Age: a.turn.Age, Share: a.share, Label: c.label, Body: a.request,
		Unheld: a.turn.Rechecks(), ReplySize: a.room, Past: c.past,
	}, &a.repeater)
}

// endAttempt is the only way to an Abort for a counted voucher. No later vote under that name counts.
func (h *Head) endAttempt(a *attempt) {
	if a.live {
		h.send(&Message{Verb: Abort, To: a.partition, From: a.turn.crossing.label.Home(), Name: a.name, Voucher: a.voucher}, nil)
		h.dropAttempt(a, 0)
	}
}

func (h *Head) askAgain(a *attempt) {
	h.endAttempt(a)
	h.ask(a)
}

func (h *Head) dropAttempt(a *attempt, decided wire.Version) {
	followers := a.followers
	h.attempts.take(a.name)
	h.charge(a.turn, -len(a.reply))
	a.live, a.voucher, a.reply, a.urgent, a.leaders, a.followers = false, 0, nil, false, 0, nil
	h.tellFollowers(followers, decided)
}

func (h *Head) endAttempts(c *crossing) {
	for i := range c.attempts {
		h.endAttempt(&c.attempts[i])
	}
}

func (c *crossing) any(such func(*attempt) bool) bool {
	for i := range c.attempts {
		if such(&c.attempts[i]) {
			return true
		}
	}
	return false
}

func (a *attempt) counted() bool { return a.voucher != 0 }
func (a *attempt) pending() bool { return a.live && a.voucher == 0 }
func (a *attempt) waits() bool   { return a.pending() || a.leaders > 0 }

func (h *Head) wakeIfAnswered(t *Turn) {
	if !t.crossing.any((*attempt).waits) {
		h.wake(t)
	}
}

func (h *Head) receiveVote(m *Message) {
	a := h.attempts.get(m.Name)
	switch g := h.Committed(m.Name, m.Voucher); {
	case g != nil:
		// A long Commit may still be on its way, and is repeated in its own time.
		if len(g.Moved) < wire.Large {
			h.send(m.answer(Commit, g.Moved), nil)
		}
		return
	case m.Voucher == 0:
		if a != nil && a.pending() && len(m.Body) > 0 {
			a.turn.crossing.declined = m.Body
			h.wake(a.turn)
		}
		return
	case a == nil || a.counted() && a.voucher != m.Voucher:
		h.send(m.answer(Abort, nil), nil)
		return
	}
	t, c := a.turn, a.turn.crossing
	if !a.counted() {
		if !c.any((*attempt).counted) {
			c.heldSince = h.now
		}
		a.voucher, a.reply, a.unheld, a.took = m.Voucher, m.Body, m.Unheld, h.now-a.asked
		a.needs = max(len(a.reply), m.ReplySize)
		h.noteAnswer(a.took)
		if h.charge(t, len(a.reply)); a.needs == 0 || !h.follow(a, m.Leaders) {
			h.askAgain(a)
			return
		}
		if h.wakeIfAnswered(t); t.TooLong() {
			h.wake(t)
		}
		if h.freeGuests(t); !a.live {
			return
		}
	}
	// A call that is awake is about to be decided, which frees the hold as soon.
	if a.urgent = a.urgent || m.Urgent; t.asleep {
		h.giveWay(t)
	}
}

func (c *crossing) replied() (bytes int) {
	for i := range c.attempts {
		bytes += len(c.attempts[i].reply)
	}
	return bytes
}

// giveWay lets go of the holds that older calls wait for, and asks for new ones. The call keeps its age, so it ends up the oldest.
func (h *Head) giveWay(t *Turn) {
	for i := range t.crossing.attempts {
		if a := &t.crossing.attempts[i]; a.urgent {
			h.gate.resize(-gaveWayCosts)
			h.askAgain(a)
		}
	}
}

// tendAttempts repeats the Prepares that have had no answer.
func (h *Head) tendAttempts(t *Turn) {
	c := t.crossing
	// A call that is awake for so long waits for the disk or for a latch.
	if h.freeGuests(t); h.now-c.heldSince >= leastPatience {
		h.giveWay(t)
	}
	for i := range c.attempts {
		if a := &c.attempts[i]; a.pending() && h.now >= a.due {
			h.solicit(a)
		}
	}
}

// freeGuests frees those that have voted, if the call has waited too long for another or for its home. They are asked again only when that wait has ended.
//
// A guest's silence counts from when it was asked. Otherwise each call in the line for a key would keep that for its whole patience.
func (h *Head) freeGuests(t *Turn) {
	c := t.crossing
	silent := func(a *attempt) bool {
		return a.pending() && h.now-a.asked > c.patience+timeToSend(len(a.request))
	}
	impatient := t.asleep && c.any((*attempt).counted) && (h.now-c.heldSince > c.patience || c.any(silent))
	if !impatient {
		return
	}
	for i := range c.attempts {
		if a := &c.attempts[i]; a.counted() {
			c.nextPatience = max(c.nextPatience, 2*c.patience, 2*a.took)
			h.endAttempt(a)
		}
	}
	if !t.inLine() {
		h.wakeIfAnswered(t)
	}
}

// Declined returns the reply of a guest that has turned its part away, or nil. It ends the call.
func (t *Turn) Declined() []byte { return t.crossing.declined }

// TooLong reports whether the guests' replies to a read are too long, however its scans are cut. Those to a commit never are.
func (t *Turn) TooLong() bool { return t.crossing.replied() > MostReplied }

// HasVotes reports whether every guest holds its part, behind no hold that is undecided.
func (t *Turn) HasVotes() bool {
	return !t.crossing.any(func(a *attempt) bool { return !a.counted() || a.leaders > 0 })
}

// Votes appends each guest's reply, and reports whether all have voted. If not, it asks those that have been left out.
func (h *Head) Votes(t *Turn, replies [][]byte) (_ [][]byte, all bool) {
	c := t.crossing
	if t.HasVotes() {
		for i := range c.attempts {
			replies = append(replies, c.attempts[i].wholeReply())
		}
		return replies, true
	}
	if h.leaveLine(t); !c.any((*attempt).waits) {
		c.patience = max(c.patience, c.nextPatience)
		for i := range c.attempts {
			if a := &c.attempts[i]; !a.live {
				h.ask(a)
			}
		}
	}
	return replies, false
}

// AskForRoom replaces the holds that have too little for the values that each guest is to get, and reports whether there were any.
// Each is at least twice the last, so a value that keeps growing cannot keep the call from ending.
func (h *Head) AskForRoom(t *Turn, moved [][]byte) (asked bool) {
	for i := range t.crossing.attempts {
		if a := &t.crossing.attempts[i]; len(moved[i]) > a.share {
			a.share, asked = max(len(moved[i]), 2*a.share), true
			h.leaveLine(t)
			h.askAgain(a)
		}
	}
	return asked
}

// Decide returns the decision that the store must log with the call's commit, and then pass to Decided.
// moved has the values that each guest is to get.
func (h *Head) Decide(t *Turn, moved [][]byte) *Decision {
	c := t.crossing
	d := &h.decision
	d.Label, d.Guests = c.label, d.Guests[:0]
	for i := range c.attempts {
		a := &c.attempts[i]
		d.Guests = append(d.Guests, Guest{a.name, a.voucher, a.partition, moved[i]})
		h.dropAttempt(a, a.voucher)
	}
	return d
}

// Decided follows the record of a decision.
func (h *Head) Decided(d *Decision) {
	h.announce(h.decisionOf.get(d.Name()))
	clear(d.Guests)
}

func (h *Head) announce(c *Decision) {
	before := c.repeater
	for i := range c.Guests {
		if g, own := &c.Guests[i], before; c.done&(1<<i) == 0 {
			h.send(&Message{Verb: Commit, To: g.Partition, From: c.Label.Home(), Name: g.Name, Voucher: g.Voucher, Body: g.Moved}, &own)
			c.repeater = repeater{max(c.due, own.due), true, own.copies}
		}
	}
}

func (h *Head) receiveDone(m *Message) {
	c := h.decisionOf.get(m.Name)
	if c == nil || c.isDone() {
		return
	}
	if c.done |= 1 << c.indexOf(m.Name); c.isDone() {
		h.finished = append(h.finished, m.Name)
	}
}

func (c *Decision) isDone() bool { return c.done == 1<<len(c.Guests)-1 }
