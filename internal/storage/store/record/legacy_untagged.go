package record

import (
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/ids"
)

// This file reads the entries and the meta of level 0, which logs and databases may have for good.

// UntaggedKind is the second byte of an untagged payload, and says what follows its clock.
type UntaggedKind byte

const (
	untaggedCommits UntaggedKind = iota + 1
	untaggedHorizon              // and then commits
	// UntaggedChecksum asks for a checksum, and has nothing else.
	UntaggedChecksum
	untaggedStep
	untaggedIssuer // behind a horizon, and then commits
)

// stepFields are those of every untaggedStep. Each uses only some.
type stepFields struct {
	// action is one of a restore, or actionFinish and a SwitchKind added together.
	action  byte
	backup  string
	version wire.Version
	edge    ids.Millis
	source  cluster.ShardID
	number  uint64
	rows    []byte
}

const (
	actionBegin = iota + 1
	actionLoad
	actionFinish
)

func (r *Reader) openUntagged(kind UntaggedKind) {
	d := &r.Rest
	r.Clock = ids.Millis(d.Uvarint())
	switch kind {
	case UntaggedChecksum:
		r.implied = []Record{new(ComputeChecksum)}
		return
	case untaggedStep:
		r.implied = []Record{decodeUntaggedStep(d)}
		return
	case untaggedHorizon:
		r.implied = []Record{new(SetHorizon)}
	case untaggedIssuer:
		r.implied = []Record{new(SetHorizon), new(SetIssuer)}
	case untaggedCommits:
	default:
		d.Fail()
	}
	for _, record := range r.implied {
		record.decode(d)
	}
	r.meta.Origin.use()
}

func decodeUntaggedStep(d *wire.Decoder) Record {
	f := stepFields{d.Byte(), decodeBackupName(d), wire.Version(d.Uvarint()), decodeMillis(d), cluster.ShardID(d.Uvarint()), d.Uvarint(), d.Rest()}
	switch f.action {
	case actionBegin:
		return &BeginRestore{Backup: f.backup, Version: f.version, Edge: f.edge, Time: max(ids.Millis(f.number), 0)}
	case actionLoad:
		load := &LoadRows{Backup: f.backup, Source: f.source, After: f.number, Rows: f.rows}
		load.check(d)
		return load
	case actionFinish:
		return &FinishRestore{Backup: f.backup, Rows: f.number}
	}
	s := &Switch{Kind: SwitchKind(f.action - actionFinish), After: f.number}
	s.check(d)
	return s
}

// versionInVerdict is for an untagged commit, which has its version nowhere else.
func versionInVerdict(verdict []byte) wire.Version {
	if outcome := wire.NewDecoder(OutcomeIn(verdict)); wire.Status(outcome.Byte()) == wire.Applied {
		return wire.Version(outcome.Uvarint())
	}
	return 0
}

// These bytes precede the optional parts of an untagged meta. No Stage has their numbers.
const (
	thawedTag = 0xfd
	frozenTag = 0xfe
	issuerTag = 0xff
)

func (m *Meta) decodeUntagged(d *wire.Decoder) {
	skip := func(tag byte) bool { return d.More() && d.Unread()[0] == tag && d.Byte() == tag }
	m.decodePlace(d)
	m.Version = wire.Version(d.Uvarint())
	m.Horizon.Decode(d)
	if skip(issuerTag) {
		m.Issuer = decodeIssuer(d)
	}
	o := &m.Origin
	if o.Frozen = skip(frozenTag); o.Frozen || skip(thawedTag) {
		o.Switches = d.Uvarint()
	}
	if !d.More() {
		o.Stage = Used
	} else if o.decodeStage(d); o.Stage == Used {
		d.Fail()
	}
}
