package record

import (
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/base/protocol/wire"
)

// Record is a part of an entry. A new kind is a type with these methods, and a row in Kinds.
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
	apply(r *Reader)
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
	kindGaps
	kindInherit
)

// hasNotes is a bit of a stored kind. The record is then followed by a string of txn.Result.Notes.
const hasNotes recordKind = 0x80

// Traits is what a head must know of a kind of record before it logs one.
type Traits struct {
	Name  string
	blank func() Record
	// Level is the least at which a head may write it.
	Level release.Level
	// Versioned says that it takes the shard's next version, which apply finds in the reader. Like a call, it must wait for a restore.
	Versioned bool
	// Grows says that a full disk turns it away.
	Grows bool
	// step says that an operator's command may send it: see DecodeStep.
	step bool
}

// TraitsOf returns those of a record's kind.
func TraitsOf(r Record) Traits { return Kinds[r.kind()] }

// Kinds has every kind of Record.
var Kinds = map[recordKind]Traits{
	kindEffects:       {Name: "effects", blank: blank[Effects], Level: release.Level1, Versioned: true, Grows: true},
	kindHorizon:       {Name: "horizon", blank: blank[SetHorizon]},
	kindIssuer:        {Name: "issuer", blank: blank[SetIssuer]},
	kindChecksum:      {Name: "checksum", blank: blank[ComputeChecksum]},
	kindSwitch:        {Name: "switch", blank: blank[Switch], step: true},
	kindBeginRestore:  {Name: "begin restore", blank: blank[BeginRestore], Grows: true, step: true},
	kindLoadRows:      {Name: "load rows", blank: blank[LoadRows], Grows: true, step: true},
	kindFinishRestore: {Name: "finish restore", blank: blank[FinishRestore], Grows: true, step: true},
	kindAssign:        {Name: "ownership", blank: blank[Assign], Level: release.Level1, Versioned: true},
	kindExpiry:        {Name: "expiry", blank: blank[Expiry], Level: release.Level1, Versioned: true},
	kindPending:       {Name: "hold or decision", blank: blank[PendingRow], Level: release.Level1, Versioned: true},
	kindSettlement:    {Name: "settlement", blank: blank[SettleHold], Level: release.Level1, Versioned: true},
	kindSwept:         {Name: "swept", blank: blank[Swept], Level: release.Level1},
	kindKeepCut:       {Name: "keep a cut", blank: blank[KeepCut], Level: release.Level1},
	kindSetFeed:       {Name: "the change feed", blank: blank[SetFeed], Level: release.Level1, step: true},
	kindFloors:        {Name: "floors", blank: blank[SetFloors], Level: release.Level1},
	kindReplay:        {Name: "replay", blank: blank[Replay], Level: release.Level1, Grows: true, step: true},
	kindStopReplay:    {Name: "stop a replay", blank: blank[StopReplay], Level: release.Level1, step: true},
	kindFinishReplay:  {Name: "finish a replay", blank: blank[FinishReplay], Level: release.Level1, Grows: true, step: true},
	kindMove:          {Name: "move", blank: blank[Move], Level: release.Level1, Versioned: true},
	kindNamedID:       {Name: "named ID", blank: blank[NamedID], Level: release.Level1, Versioned: true},
	kindRewrite:       {Name: "rewrite", blank: blank[Rewrite], Level: release.Level1, Versioned: true, Grows: true, step: true},
	kindEarliest:      {Name: "earliest call", blank: blank[RaiseEarliest], Level: release.Level1},
	kindLockStep:      {Name: "a partition's lock", blank: blank[LockStep], Level: release.Level2, Versioned: true, step: true},
	kindRedecide:      {Name: "a decision from a backup", blank: blank[Redecide], Level: release.Level2, Versioned: true, step: true},
	kindArchived:      {Name: "the archive's time", blank: blank[ArchivedUpTo], Level: release.Level2},
	kindLevel2Loss:    {Name: "a loss", blank: blank[Level2Loss], Level: release.Level2},
	kindSlot:          {Name: "an archive's slot", blank: blank[SetSlot], Level: release.Level3, step: true},
	kindLoss:          {Name: "a loss or its check", blank: blank[Loss], Level: release.Level3},
	kindGaps:          {Name: "gaps", blank: blank[Gaps], Level: release.Level3},
	kindInherit:       {Name: "bounds from elsewhere", blank: blank[Inherit], Level: release.Level2, step: true},
}

func blank[T any, P interface {
	*T
	Record
}]() Record {
	return P(new(T))
}
