package record

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/ids"
)

// Stage is how far a shard is from empty. It only rises. The numbers are stored.
type Stage byte

// The stages. A shard that is Restoring serves no call, since a write could miss its own ID.
const (
	Empty Stage = iota
	Used        // it has recorded a request, so it takes no restore
	Restoring
	Restored
)

// Origin is the replicated state that says where a shard's content came from, and whether it may change. Its map is never changed.
type Origin struct {
	Stage Stage `json:"stage"`
	// Backup names the backup, from Restoring on.
	Backup string `json:"backup,omitempty"`
	// Loaded counts the rows taken from each of the backup's shards, while Restoring.
	Loaded   map[cluster.ShardID]uint64 `json:"loaded,omitempty"`
	Replayed Replayed                   `json:"replayed,omitzero"`
	// Frozen says that the shard records no request. Switches counts the freezes and thaws.
	Frozen   bool   `json:"frozen,omitempty"`
	Switches uint64 `json:"switches,omitempty"`
	// Cessions are those of the cluster that the shard has heard of. While one stands, it is frozen and serves no read either.
	Cessions cluster.Cessions `json:"cessions,omitempty"`
}

// use notes that the shard has content of its own.
func (o *Origin) use() { o.Stage = max(o.Stage, Used) }

// Restores reports whether the shard is being filled from this backup.
func (o *Origin) Restores(backup string) bool { return o.Stage == Restoring && o.Backup == backup }

// rows counts what an unfinished restore has loaded.
func (o *Origin) rows() (count uint64) {
	for _, loaded := range o.Loaded {
		count += loaded
	}
	return count
}

func (o *Origin) appendStage(b []byte) []byte {
	b = wire.AppendBytes(append(b, byte(o.Stage)), o.Backup)
	for _, source := range slices.Sorted(maps.Keys(o.Loaded)) {
		b = appendUvarints(b, uint64(source), o.Loaded[source])
	}
	return b
}

// decodeStage reads all that is left.
func (o *Origin) decodeStage(d *wire.Decoder) {
	if o.Stage, o.Backup = Stage(d.Byte()), string(d.Bytes()); o.Stage > Restored {
		d.Fail()
	}
	for d.More() {
		if o.Loaded == nil {
			o.Loaded = map[cluster.ShardID]uint64{}
		}
		source := cluster.ShardID(d.Uvarint())
		o.Loaded[source] = d.Uvarint()
	}
}

// maxBackupName bounds what every flush of a restored shard repeats.
const maxBackupName = 128

func decodeBackupName(d *wire.Decoder) string {
	name := d.Bytes()
	if len(name) > maxBackupName {
		d.Fail()
	}
	return string(name)
}

// A record of a restore does nothing if it is out of order. So it may be sent any number of times, and one that arrives late does no harm.

// BeginRestore is the record that gives an empty shard to a backup.
type BeginRestore struct {
	Backup string
	// Version is the one after which the shard goes on, and Edge that of the ID window.
	Version wire.Version
	Edge    ids.Millis
	// Time, Earliest and Lost are the latest of the backup's shards. Only the step has the last two: see logEarliest.
	Time, Earliest, Lost ids.Millis
}

func (*BeginRestore) kind() recordKind { return kindBeginRestore }

func (b *BeginRestore) append(payload []byte) []byte {
	payload = appendUvarints(wire.AppendBytes(payload, b.Backup), uint64(b.Version), uint64(b.Edge), uint64(b.Time))
	if b.Lost != 0 {
		return appendUvarints(payload, uint64(b.Earliest), uint64(b.Lost))
	}
	return appendUnlessZero(payload, uint64(b.Earliest))
}

func (b *BeginRestore) decode(body *wire.Decoder) {
	*b = BeginRestore{decodeBackupName(body), wire.Version(body.Uvarint()), decodeMillis(body), decodeMillis(body), 0, 0}
	if body.More() {
		b.Earliest = decodeMillis(body)
	}
	if body.More() {
		b.Lost = decodeMillis(body)
	}
}

func (b *BeginRestore) apply(r *Reader) {
	m := r.meta
	if m.Origin.Stage != Empty {
		return
	}
	// The feed keeps its records in the order of their versions.
	m.Feed.Restart(m.Version, int64(m.Time))
	m.Origin.Stage, m.Origin.Backup, m.Version, m.Horizon.Edge = Restoring, b.Backup, m.Feed.Floors.Records, 0
	m.carry(b.carried())
}

// LoadRows is the record that takes encoded Rows from one of the backup's shards, if exactly After have been taken from it.
type LoadRows struct {
	Backup string
	Source cluster.ShardID
	After  uint64
	Rows   []byte

	// check sets the number of rows, their highest version, and what they bring.
	count   uint64
	version wire.Version
	brought
}

func (*LoadRows) kind() recordKind { return kindLoadRows }

func (l *LoadRows) append(payload []byte) []byte {
	return append(appendUvarints(wire.AppendBytes(payload, l.Backup), uint64(l.Source), l.After), l.Rows...)
}

func (l *LoadRows) decode(body *wire.Decoder) {
	l.Backup, l.Source, l.After, l.Rows = decodeBackupName(body), cluster.ShardID(body.Uvarint()), body.Uvarint(), body.Rest()
	l.check(body)
}

// check fails the decoder that the record came from, unless a shard can have all its rows.
func (l *LoadRows) check(from *wire.Decoder) {
	if EachRow(l.Rows, func(row *Row) {
		l.count, l.version = l.count+1, max(l.version, row.Value.Version)
		l.take(row)
	}) != nil {
		from.Fail()
	}
}

// CheckHome returns an error unless all the rows belong to the shard: to its founding range, or to one that has moved to it.
func (l *LoadRows) CheckHome(shard cluster.ShardID, owners cluster.Owners) (stranger error) {
	var checked string
	err := EachRow(l.Rows, func(row *Row) {
		if stranger != nil || string(row.Partition) == checked {
			return
		}
		checked = string(row.Partition)
		stranger = checkHome(row.Partition, shard, owners)
	})
	return cmp.Or(err, stranger)
}

func checkHome(partition []byte, shard cluster.ShardID, owners cluster.Owners) error {
	hash := cluster.HashOfBytes(partition)
	if home := owners.Locate(hash); home != shard && (cluster.Owners{Founders: owners.Founders}).Locate(hash) != shard {
		return fmt.Errorf("the partition %q belongs to shard %d, not to shard %d", partition, home, shard)
	}
	return nil
}

func (l *LoadRows) apply(r *Reader) {
	m := r.meta
	if !m.Origin.Restores(l.Backup) || m.Origin.Loaded[l.Source] != l.After {
		return
	}
	loaded := map[cluster.ShardID]uint64{}
	maps.Copy(loaded, m.Origin.Loaded)
	loaded[l.Source] += l.count
	m.Origin.Loaded, m.Version, r.Loaded = loaded, max(m.Version, l.version), l.Rows
	l.raise(m)
}

// FinishRestore is the record that opens the shard, if it has loaded at least so many Rows.
type FinishRestore struct {
	Backup string
	Rows   uint64
}

func (*FinishRestore) kind() recordKind { return kindFinishRestore }

func (f *FinishRestore) append(payload []byte) []byte {
	return appendUvarints(wire.AppendBytes(payload, f.Backup), f.Rows)
}

func (f *FinishRestore) decode(body *wire.Decoder) {
	f.Backup, f.Rows = decodeBackupName(body), body.Uvarint()
}

func (f *FinishRestore) apply(r *Reader) {
	if o := &r.meta.Origin; o.Restores(f.Backup) && o.rows() >= f.Rows {
		o.Stage, o.Loaded = Restored, nil
		r.meta.resume()
		r.meta.Feed.Restart(r.meta.Version, int64(r.meta.Time))
		if r.Level >= release.Level2 {
			// The restored commits have left no parts here.
			r.meta.Feed.Floors.Time = int64(r.meta.Time)
		}
	}
}
