package store

import (
	"example.com/catena/internal/base/release"
	"example.com/catena/internal/base/wire"
)

// Record is a part of an entry. A new kind is a type with these methods, and a row in recordKinds.
//
// Only a commit is no Record. There is one for each trade, so it is written and read in place: see commit.go.
type Record interface {
	kind() recordKind
	// append adds the record's body to a payload.
	append(payload []byte) []byte
	// decode reads the whole body, and may point into it. It fails on any that apply could not take.
	decode(body *wire.Decoder)
	// apply changes r.meta, and leaves any other effect in r. The result must follow from the record
	// and the meta alone. Copies of a meta share its maps and slices, so it must replace those that it changes.
	apply(r *entryReader)
}

// admit reports whether a record has nothing left to do, or else why it must not be logged now. Most kinds have no conditions.
func (x *execution) admit(step Record) (done bool, _ error) {
	switch step := step.(type) {
	case *Switch:
		return x.admitSwitch(step)
	case *SetSlot:
		return x.admitSetSlot(step)
	case *LockStep:
		return x.admitLockStep(step)
	case *endOfCheck:
		return x.admitEndOfCheck(step)
	case *Redecide:
		return x.admitRedecide(step)
	case *Replay:
		return x.admitReplay(step)
	case *Rewrite:
		return x.admitRewrite(step)
	}
	return false, nil
}

// recordKind is a record's tag. The numbers are stored.
type recordKind byte

const (
	kindCommit recordKind = iota + 1
	kindEffects
	kindHorizon
	kindIssuer
	kindChecksum
	kindSwitch
	kindBeginRestore
	kindLoadRows
	kindFinishRestore
	kindAssign
	kindExpiry
	kindSwept
	kindPending
	kindSettlement
	kindKeepCut
	kindSetFeed
	kindFloors
	kindReplay
	kindStopReplay
	kindFinishReplay
	kindNamedID
	kindMove
	kindRewrite
	kindEarliest
	kindLockStep
	kindRedecide
	kindArchived
	kindLevel2Loss
	kindSlot
	kindLoss
)

// hasNotes is a bit of a stored kind. The record is then followed by a string of txn.Result.Notes.
const hasNotes recordKind = 0x80

type recordTraits struct {
	name  string
	blank func() Record
	// level is the least at which a head may write it.
	level release.Level
	// versioned says that it takes the shard's next version, which apply finds in the reader. Like a call, it must wait for a restore.
	versioned bool
	// grows says that a full disk turns it away.
	grows bool
	// step says that an operator's command may send it: see DecodeStep.
	step bool
}

// traitsOf returns those of a record's kind.
func traitsOf(r Record) recordTraits { return recordKinds[r.kind()] }

var recordKinds = map[recordKind]recordTraits{
	kindEffects:       {name: "effects", blank: blank[Effects], level: release.Level1, versioned: true, grows: true},
	kindHorizon:       {name: "horizon", blank: blank[newHorizon]},
	kindIssuer:        {name: "issuer", blank: blank[newIssuer]},
	kindChecksum:      {name: "checksum", blank: blank[ComputeChecksum]},
	kindSwitch:        {name: "switch", blank: blank[Switch], step: true},
	kindBeginRestore:  {name: "begin restore", blank: blank[BeginRestore], grows: true, step: true},
	kindLoadRows:      {name: "load rows", blank: blank[LoadRows], grows: true, step: true},
	kindFinishRestore: {name: "finish restore", blank: blank[FinishRestore], grows: true, step: true},
	kindAssign:        {name: "ownership", blank: blank[Assign], level: release.Level1, versioned: true},
	kindExpiry:        {name: "expiry", blank: blank[Expiry], level: release.Level1, versioned: true},
	kindPending:       {name: "hold or decision", blank: blank[pendingRow], level: release.Level1, versioned: true},
	kindSettlement:    {name: "settlement", blank: blank[settlement], level: release.Level1, versioned: true},
	kindSwept:         {name: "swept", blank: blank[Swept], level: release.Level1},
	kindKeepCut:       {name: "keep a cut", blank: blank[KeepCut], level: release.Level1},
	kindSetFeed:       {name: "the change feed", blank: blank[SetFeed], level: release.Level1, step: true},
	kindFloors:        {name: "floors", blank: blank[newFloors], level: release.Level1},
	kindReplay:        {name: "replay", blank: blank[Replay], level: release.Level1, grows: true, step: true},
	kindStopReplay:    {name: "stop a replay", blank: blank[StopReplay], level: release.Level1, step: true},
	kindFinishReplay:  {name: "finish a replay", blank: blank[FinishReplay], level: release.Level1, grows: true, step: true},
	kindMove:          {name: "move", blank: blank[Move], level: release.Level1, versioned: true},
	kindNamedID:       {name: "named ID", blank: blank[namedID], level: release.Level1, versioned: true},
	kindRewrite:       {name: "rewrite", blank: blank[Rewrite], level: release.Level1, versioned: true, grows: true, step: true},
	kindEarliest:      {name: "earliest call", blank: blank[newEarliest], level: release.Level1},
	kindLockStep:      {name: "a partition's lock", blank: blank[LockStep], level: release.Level2, versioned: true, step: true},
	kindRedecide:      {name: "a decision from a backup", blank: blank[Redecide], level: release.Level2, versioned: true, step: true},
	kindArchived:      {name: "the archive's time", blank: blank[archivedUpTo], level: release.Level2},
	kindLevel2Loss:    {name: "a loss", blank: blank[level2Loss], level: release.Level2},
	kindSlot:          {name: "an archive's slot", blank: blank[SetSlot], level: release.Level3, step: true},
	kindLoss:          {name: "a loss or its check", blank: blank[loss], level: release.Level3},
}

func blank[T any, P interface {
	*T
	Record
}]() Record {
	return P(new(T))
}
