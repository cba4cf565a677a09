package record

import (
	"cmp"
	"errors"
	"math"

	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/cross"
	"example.com/catena/internal/storage/store/ids"
	"example.com/catena/internal/storage/store/rows"
)

// A restore from an archive loads a backup, and then replays another cluster's feed on top. The shard serves
// nothing meanwhile, so a transaction may come in parts, and holds and decisions only settle once it is open.

// ReplayPoint is how far a shard has replayed. The zero value is the backup. The shard only compares points.
type ReplayPoint struct {
	// The shard has all records with a time before From, and Count of those from there until before To.
	From  int64  `json:"from,omitzero"`
	To    int64  `json:"to,omitzero"`
	Count uint64 `json:"count,omitzero"`
	// Entry is the first of the archive that has a record which it lacks.
	Entry uint64 `json:"entry,omitzero"`
}

// Phase is how far the promotion of a standby is. It only rises. The numbers are stored.
type Phase byte

// The phases. Once all shards are Ending, no round begins.
const (
	Following Phase = iota
	Promoting
	Ending
)

// Replayed is the part of an Origin that belongs to a replay.
type Replayed struct {
	ReplayPoint
	Phase Phase `json:"phase,omitzero"`
}

func (p ReplayPoint) append(b []byte) []byte {
	return appendUvarints(b, uint64(p.From), uint64(p.To), p.Count, p.Entry)
}

func decodeReplayPoint(d *wire.Decoder) ReplayPoint {
	return ReplayPoint{int64(decodeMillis(d)), int64(decodeMillis(d)), d.Uvarint(), d.Uvarint()}
}

func (m *Meta) appendReplayed(b []byte) []byte {
	if r := m.Origin.Replayed; r != (Replayed{}) {
		return append(r.append(b), byte(r.Phase))
	}
	return b
}

func (m *Meta) decodeReplayed(d *wire.Decoder) {
	m.Origin.Replayed = Replayed{decodeReplayPoint(d), Phase(d.Byte())}
}

// Replay is the record that applies raw Records of a feed, if the shard is exactly At a point and has loaded at least so many Rows.
type Replay struct {
	Backup string
	At     Replayed
	Next   ReplayPoint
	Rows   uint64
	// Edge is the least that the ID window's is afterwards.
	Edge ids.Millis
	// Lost is as in Carried.
	Lost    ids.Millis
	Records []byte

	// decode sets the number of records, their highest version, and what their rows bring.
	Count   uint64
	Version wire.Version
	brought
}

func (*Replay) kind() recordKind { return kindReplay }

func (p *Replay) append(payload []byte) []byte {
	payload = p.Next.append(p.At.append(wire.AppendBytes(payload, p.Backup)))
	return append(appendUvarints(appendWithLoss(payload, byte(p.At.Phase), p.Lost), p.Rows, uint64(p.Edge)), p.Records...)
}

func (p *Replay) decode(body *wire.Decoder) {
	*p = Replay{Backup: decodeBackupName(body)}
	p.At.ReplayPoint, p.Next = decodeReplayPoint(body), decodeReplayPoint(body)
	phase, lost := decodeWithLoss(body)
	p.Lost, p.needs = lost, levelOfLoss(lost)
	p.At.Phase, p.Rows, p.Edge, p.Records = Phase(phase), body.Uvarint(), decodeMillis(body), body.Rest()
	sound := true
	err := changes.Each(p.Records, func(r *changes.Record) {
		p.Count, p.Version, sound = p.Count+1, max(p.Version, r.Version), sound && p.takeRecord(r)
	})
	if err != nil || !sound || p.Version > math.MaxInt64 {
		body.Fail()
	}
}

// IDRow returns the request ID that a record stores, if it has one.
func IDRow(r *changes.Record) (row Row, has bool) {
	row = Row{ExpiringIDRow, r.Partition, r.ID, wire.Value{Kind: wire.Bytes, Bytes: r.Verdict}}
	if r.Named {
		row.Kind, row.Value.Version = NamedIDRow, r.Version
	}
	return row, len(r.Verdict) > 0
}

// takeRecord reports whether a shard can have all its rows.
func (p *Replay) takeRecord(r *changes.Record) bool {
	if id, has := IDRow(r); has && !id.valid() || r.Version == 0 || !isName(r.Partition, wire.MaxPartition) {
		return false
	} else if has {
		p.take(&id)
	}
	for i := range r.Changes {
		c := &r.Changes[i]
		row, sound := Row{KeyRow, r.Partition, c.Key, c.Value}, false
		switch space := rows.Space(c.Space); {
		case space == rows.Data:
			row.Value.Version = r.Version
			sound = c.Prefix && len(c.Key) <= wire.MaxKey || row.valid()
		case space == SpaceNamed:
			row.Kind, sound = NamedIDRow, !c.Prefix && (&NamedID{r.Partition, c.Key, c.Value}).valid()
		case IsPending(space) && !c.Prefix && len(c.Key) == len(cross.Name{}):
			row.Kind = map[rows.Space]RowKind{SpaceHolds: HoldRow, SpaceDecisions: DecisionRow}[space]
			sound = c.Value.Kind == wire.Missing || row.valid()
		}
		if !sound {
			return false
		} else if c.Value.Kind != wire.Missing {
			p.take(&row)
		}
	}
	return true
}

// CheckHome is as for LoadRows.
func (p *Replay) CheckHome(shard cluster.ShardID, owners cluster.Owners) (stranger error) {
	err := changes.Each(p.Records, func(r *changes.Record) {
		stranger = cmp.Or(stranger, checkHome(r.Partition, shard, owners))
	})
	return errors.Join(err, stranger)
}

// apply takes a version for each record, which orders it in this shard's tables. The rows keep their own.
func (p *Replay) apply(r *Reader) {
	m := r.meta
	if !m.Origin.Restores(p.Backup) || m.Origin.Replayed != p.At || m.Origin.rows() < p.Rows {
		return
	}
	m.Origin.Replayed.ReplayPoint, m.Version = p.Next, max(m.Version, p.Version)+wire.Version(p.Count)
	m.Time, m.Horizon.Edge = max(m.Time, ids.Millis(p.Next.To)), max(m.Horizon.Edge, p.Edge)
	p.raise(m)
	m.raiseGaps(Gaps{Unsure: p.Lost})
	if r.Level >= release.Level2 {
		m.Inherited = max(m.Inherited, p.Version)
	}
	if p.Count > 0 {
		r.Loaded = p.Records
	}
}

// StopReplay is the record that raises a standby's Phase. A Replay that does not name it is then ignored.
type StopReplay struct {
	Backup string
	Phase  Phase
}

func (*StopReplay) kind() recordKind { return kindStopReplay }

func (p *StopReplay) append(payload []byte) []byte {
	return append(wire.AppendBytes(payload, p.Backup), byte(p.Phase))
}

func (p *StopReplay) decode(body *wire.Decoder) {
	*p = StopReplay{decodeBackupName(body), Phase(body.Byte())}
}

func (p *StopReplay) apply(r *Reader) {
	if o := &r.meta.Origin; o.Restores(p.Backup) {
		o.Replayed.Phase = max(o.Replayed.Phase, p.Phase)
	}
}

// FinishReplay is the record that opens the shard, if it is exactly At a point.
type FinishReplay struct {
	Backup string
	At     ReplayPoint
}

func (*FinishReplay) kind() recordKind { return kindFinishReplay }

func (p *FinishReplay) append(payload []byte) []byte {
	return p.At.append(wire.AppendBytes(payload, p.Backup))
}

func (p *FinishReplay) decode(body *wire.Decoder) {
	*p = FinishReplay{decodeBackupName(body), decodeReplayPoint(body)}
}

func (p *FinishReplay) apply(r *Reader) {
	if at := r.meta.Origin.Replayed.ReplayPoint; at == p.At && at != (ReplayPoint{}) {
		(&FinishRestore{Backup: p.Backup}).apply(r)
	}
}
