package sim

import (
	"fmt"

	"example.com/catena/internal/base/protocol/wire"
)

// A trait is one value of a property that an operation or its call has.
type trait uint8

// The traits below pastDeadline are the codes of operations.
const (
	pastDeadline trait = trait(wire.OpGet) + 1 + iota
	largeValue
	alone
	inHome
	inGuest
	expiringID
	namedID
	endingID
	unguarded
	guarded
	asCommit
	asUpdate
	traits
)

var traitNames = [traits]string{
	pastDeadline: "a past deadline", largeValue: "a large value", alone: "a single partition", inHome: "a home", inGuest: "a guest",
	expiringID: "an expiring ID", namedID: "a named ID", endingID: "a named ID that ends",
	unguarded: "no guards", guarded: "guards", asCommit: "a commit", asUpdate: "an update",
}

func (t trait) String() string {
	if t < pastDeadline {
		return fmt.Sprint("the operation ", uint8(t))
	}
	return traitNames[t]
}

// Pairs has a bit for each two traits that an operation of an applied call has had together.
type Pairs [traits]uint64

func either(condition bool, yes, no trait) trait {
	if condition {
		return yes
	}
	return no
}

func (p *Pairs) note(call *wire.Request, now wire.Deadline) {
	all, guards, _ := call.Parse(nil)
	ofCall := uint64(1)<<either(len(call.Name) == 0, expiringID, either(call.Keep == 0, namedID, endingID)) |
		1<<either(guards == 0, unguarded, guarded) | 1<<either(call.Kind == wire.KindUpdate, asUpdate, asCommit)
	for _, op := range all[guards:] {
		own := either(op.Code == wire.OpExpireAt && wire.Deadline(op.N).Before(now), pastDeadline, either(len(op.Value) >= wire.Large, largeValue, trait(op.Code)))
		set := ofCall | 1<<own | 1<<either(call.Spans, either(op.Partition == nil, inHome, inGuest), alone)
		for t := range traits {
			if set&(1<<t) != 0 {
				p[t] |= set
			}
		}
	}
}

// Add adds other to p.
func (p *Pairs) Add(other Pairs) {
	for t := range p {
		p[t] |= other[t]
	}
}

// Missing names the pairs that a call may have, and that none has had.
func (p *Pairs) Missing() (missing []string) {
	operations := []trait{pastDeadline, largeValue}
	for _, code := range writeCodes {
		operations = append(operations, trait(code))
	}
	properties := [][]trait{operations, {alone, inHome, inGuest}, {expiringID, namedID, endingID}, {unguarded, guarded}, {asCommit, asUpdate}}
	for i, property := range properties {
		for _, other := range properties[i+1:] {
			for _, a := range property {
				for _, b := range other {
					if p[a]&(1<<b) == 0 {
						missing = append(missing, fmt.Sprintf("%v with %v", a, b))
					}
				}
			}
		}
	}
	return missing
}
