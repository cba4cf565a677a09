package datagram

import "testing"

// entrusting is untried for a client that has passed its trials.
func entrusting(t *testing.T) (c *client, head, tail *node) {
	c, head, tail = untried(t)
	c.far.session.mu.Lock()
	defer c.far.session.mu.Unlock()
	c.far.session.relay.passed = trials
	return c, head, tail
}

// untried returns a client whose calls a head leaves unanswered, and another node.
func untried(t *testing.T) (c *client, head, tail *node) {
	head = plainNode(t)
	head.take = func(served, []byte) {}
	c = head.connect(t, head.address)
	c.awaitProof(t)
	tail = plainNode(t)
	tail.connect(t, tail.address).awaitProof(t)
	return c, head, tail
}

func TestANodeRelaysNothingToAMachineThatHasProvedNoPathToIt(t *testing.T) {
	c, _, tail := entrusting(t)
	sealed, ticket := c.callAndEntrust(t)
	stranger := plainNode(t)
	if stranger.hub.Relay(sealed) || tail.hub.Relay(sealed[:len(sealed)-1]) || !tail.hub.Relay(sealed) {
		t.Error("the nodes do not say truly which of them sends the answer")
	}
	c.awaitAnswers(t, false)
	if ticket.Release(); stranger.hub.Counts.Relayed.Load() > 0 {
		t.Error("the answer went to an address that had not proved itself")
	}
}

func (c *client) callAndEntrust(t *testing.T) ([]byte, Ticket) {
	number := c.next
	c.send(8)
	await(t, "the call has come", func() bool { return c.far.count(number) == 1 })
	return c.far.session.Entrust(nil, 1, bodyOf(number, 8))
}

func TestAnEntrustedAnswerArrivesOnceAndNeverEarly(t *testing.T) {
	for name, play := range map[string]func(t *testing.T, c *client, relay func(), ticket Ticket){
		"relayed": func(t *testing.T, c *client, relay func(), ticket Ticket) {
			relay()
			c.awaitAnswers(t, false)
			ticket.Release()
		},
		"relayed and reclaimed": func(_ *testing.T, _ *client, relay func(), ticket Ticket) {
			relay()
			ticket.Reclaim()
		},
		"reclaimed": func(_ *testing.T, _ *client, _ func(), ticket Ticket) { ticket.Reclaim() },
		"lost": func(t *testing.T, c *client, _ func(), ticket Ticket) {
			ticket.Release()
			c.checkOnce(t)
		},
		"checked while it is held": func(t *testing.T, c *client, _ func(), ticket Ticket) {
			if c.checkOnce(t); c.count(0) > 0 {
				t.Error("the answer came early")
			}
			ticket.Release()
			c.checkOnce(t)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, _, tail := entrusting(t)
			sealed, ticket := c.callAndEntrust(t)
			play(t, c, func() { tail.hub.Relay(sealed) }, ticket)
			c.awaitAnswers(t, false)
			c.checkOnce(t)
			c.expectAllOnce(t)
		})
	}
}

func TestAVoidAnswerNeverArrivesAndLeavesNoGap(t *testing.T) {
	c, _, tail := entrusting(t)
	_, ticket := c.callAndEntrust(t)
	ticket.Void()
	for i := range uint64(2 * mostKept) {
		sealed, ticket := c.callAndEntrust(t)
		if ticket.IsZero() {
			t.Fatalf("answer %d was not taken", i)
		}
		tail.hub.Relay(sealed)
		await(t, "the answer has come", func() bool { return c.count(i+1) == 1 })
		ticket.Release()
	}
	if c.checkOnce(t); c.count(0) > 0 {
		t.Error("the void answer came")
	}
}

func TestNothingIsEntrustedWhereOtherNodesDoNotReach(t *testing.T) {
	c, head, _ := entrusting(t)
	for lost := 0; ; lost++ {
		_, ticket := c.callAndEntrust(t)
		c.far.session.mu.Lock()
		// On a crowded machine the rest may be over.
		isTrial := c.far.session.relay.trying
		c.far.session.mu.Unlock()
		if ticket.IsZero() || isTrial {
			break
		}
		ticket.Release()
		if c.awaitAnswers(t, true); lost >= 2 {
			t.Fatal("answers are still entrusted")
		}
	}
	if !c.far.session.Send(1, bodyOf(c.next-1, 8)) {
		t.Error("the node's own answers have left the path too")
	}
	behindNAT, _ := behindMiddle(t, head)
	if _, ticket := behindNAT.callAndEntrust(t); !ticket.IsZero() {
		t.Error("an answer through a NAT was entrusted")
	}
}

func TestNoFrameJoinsAnAnswerThatAnotherNodeHasSent(t *testing.T) {
	c, head, tail := entrusting(t)
	sealed, ticket := c.callAndEntrust(t)
	c.send(8)
	await(t, "both calls have come", func() bool { return c.far.count(1) == 1 })
	tail.hub.Relay(sealed)
	await(t, "the first answer has come", func() bool { return c.count(0) == 1 })
	// The outlet is not to run between the two.
	c.far.session.mu.Lock()
	c.far.session.due = true
	c.far.session.mu.Unlock()
	ticket.Reclaim()
	c.far.answer(bodyOf(1, 8))
	head.hub.outlets[0].add(c.far.session)
	c.awaitAnswers(t, false)
	c.expectAllOnce(t)
}

func TestAFirewallAgainstOtherNodesDelaysNoAnswer(t *testing.T) {
	c, _, _ := untried(t)
	entrusted := 0
	for range 20 {
		if _, ticket := c.callAndEntrust(t); ticket.IsZero() {
			c.far.answer(bodyOf(c.next-1, 8))
		} else {
			entrusted++
			ticket.Release()
		}
		c.awaitAnswers(t, false)
	}
	if c.expectAllOnce(t); entrusted == 0 || entrusted > mostRelayRests {
		t.Errorf("there were %d trials", entrusted)
	}
}

func TestANodeSendsItsOwnCopyOnlyDuringTheTrials(t *testing.T) {
	c, _, tail := untried(t)
	for i := range 2 * trials {
		sealed, ticket := c.callAndEntrust(t)
		tail.hub.Relay(sealed)
		c.awaitAnswers(t, false)
		c.far.session.mu.Lock()
		if isTrial := c.far.session.outbox.stateOf(ticket.serial).is(doubled); isTrial != (i < trials) {
			t.Errorf("answer %d is a trial: %v", i, isTrial)
		}
		c.far.session.mu.Unlock()
		ticket.Release()
	}
	c.expectAllOnce(t)
}

func TestAnAnswerThatIsHeldIsNoSignOfALoss(t *testing.T) {
	c, head, _ := entrusting(t)
	_, ticket := c.callAndEntrust(t)
	for range 3 * gapSigns {
		number := c.next
		c.send(8)
		await(t, "the call has come", func() bool { return c.far.count(number) == 1 })
		c.far.answer(bodyOf(number, 8))
		await(t, "its answer has come", func() bool { return c.count(number) == 1 })
	}
	ticket.Reclaim()
	if c.awaitAnswers(t, false); head.hub.Counts.Checks.Load() > 0 {
		t.Error("the client has made a check")
	}
}

func TestLaterRelayedAnswersShowALoss(t *testing.T) {
	c, _, tail := entrusting(t)
	_, lost := c.callAndEntrust(t)
	lost.Release()
	for range gapSigns {
		sealed, ticket := c.callAndEntrust(t)
		tail.hub.Relay(sealed)
		await(t, "a later answer has come", func() bool { return c.count(c.next-1) == 1 })
		ticket.Release()
	}
	c.awaitAnswers(t, false)
	c.expectAllOnce(t)
}
