package dispatch

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"example.com/catena/internal/base/memory/buffer"
	"example.com/catena/internal/base/memory/ledger"
	"example.com/catena/internal/base/net/datagram"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
)

// finishTogether is about how many calls' memory is fetched at once.
const finishTogether = 64

var errMalformed = errors.New("the node sent a malformed frame")

// reader takes the answers that come by one connection's stream, or in its datagrams. It is a transport.Gate.
type reader struct {
	link  *link
	asked *informant
	fail  func(error)
	// lanes are those of the routes, as they last were.
	lanes []*lane
	// now is when the present bytes came.
	now instant
	// broken says that a frame was malformed, and so no later one counts.
	broken bool
	// lease, if set, holds the large frame that is being read.
	lease *ledger.Lease
	// run has answers for one lane. The calls in done have left theirs, where no deadline or Close
	// finds them. So they may stay only while nothing can wait or fail.
	run  []answer
	done []*Call
	// Those two begin here, and so are fetched with the reader.
	firstRun  [1]answer
	firstDone [2]*Call
}

func (r *reader) start(n *link, asked *informant, fail func(error)) {
	r.link, r.asked, r.fail = n, asked, fail
	r.run, r.done = r.firstRun[:0], r.firstDone[:0]
	if metered, ok := n.owner.options.Network.(Metered); ok {
		r.lease = new(metered.Account().Lease())
	}
}

// end follows the last frame.
func (r *reader) end() {
	r.lease.Release()
	r.link.progress.readingSince.Store(0)
}

// Heard notes each arrival of bytes, since one large frame may take long. A round's time could be before a call was sent.
func (r *reader) Heard(time.Time) {
	r.now = r.link.owner.now()
	r.link.heard(r.now)
}

func (r *reader) Took(int) {}

func (r *reader) Admit(size int, _ []byte) (wait func(context.Context) error) {
	if size < wire.Large {
		return nil
	}
	n := r.link
	if n.progress.readingSince.Store(int64(n.owner.now())); r.lease == nil {
		return nil
	}
	return func(ctx context.Context) error {
		n.deaf.Store(true)
		defer n.deaf.Store(false)
		defer r.Heard(time.Time{})
		return r.lease.Await(ctx, size)
	}
}

// Frame leaves the replies in memory that is never reused, since callers decode them when they like.
func (r *reader) Frame(shard cluster.ShardID, body []byte, in *buffer.Buffer) {
	switch {
	case r.broken:
	case len(body) == 0:
		r.link.progress.heardSignOfLife(wire.Intake(shard), r.now)
	case shard == datagram.ControlShard:
		// The session may wait for its own reader.
		r.Delivered()
		r.link.datagramSession().Control(body)
	case len(body) < wire.Large:
		r.small(body)
	default:
		r.link.progress.readingSince.Store(0)
		in.Retain()
		r.hand(body)
		clear(r.run[:cap(r.run)])
		r.Delivered()
		r.lease.Release()
	}
}

// small takes a frame of answers that is only lent.
func (r *reader) small(body []byte) {
	if r.hand(bytes.Clone(body)); len(r.done) >= finishTogether {
		r.Delivered()
	}
}

// hand gives answers to their lanes, taking a lane's lock once for each run of its answers.
func (r *reader) hand(body []byte) {
	owner := r.link.owner
	now := r.now
	var current *lane
	d := wire.NewDecoder(body)
	for d.More() {
		tag, reply := wire.DecodeAnswer(&d)
		switch {
		case d.Err() != nil:
		case tag == wire.NodesTag:
			owner.standby.told(new(wire.NewDecoder(reply)).Uvarint())
		case tag == wire.MapTag:
			r.asked.answered(reply)
		case tag == wire.LatchedTag:
			if l, number := r.attemptOf(wire.Tag(new(wire.NewDecoder(reply)).Uvarint())); l != nil {
				l.latched(number)
			}
		default:
			if l, number := r.attemptOf(tag); l != nil {
				if l != current {
					r.endRun(current, now)
				}
				current, r.run = l, append(r.run, answer{number, reply})
			}
		}
	}
	if r.endRun(current, now); d.Err() != nil {
		r.broken = true
		r.fail(errMalformed)
	}
}

// attemptOf returns the lane and the number in a tag. The lane is nil for a tag that the client cannot have sent.
func (r *reader) attemptOf(tag wire.Tag) (_ *lane, number uint64) {
	index := int(tag % tagStride)
	if index >= len(r.lanes) {
		if r.lanes = r.link.owner.routes.Load().lanes; index >= len(r.lanes) {
			return nil, 0
		}
	}
	return r.lanes[index], uint64(tag / tagStride)
}

func (r *reader) endRun(l *lane, now instant) {
	if len(r.run) > 0 {
		r.done, r.run = l.receive(r.run, r.done, now), r.run[:0]
	}
}

// Delivered gives the finished calls back.
func (r *reader) Delivered() {
	n := r.link
	if len(r.done) > 0 {
		n.timed(r.now - r.done[0].sentAt)
		n.delay.note(r.done, r.now)
		n.owner.bulk.note(r.done)
	}
	for group := range slices.Chunk(r.done, finishTogether) {
		for _, k := range group {
			k.Owner.Prepare()
		}
		for _, k := range group {
			k.Owner.Finish()
		}
	}
	r.done = r.done[:0]
	n.resume()
}
