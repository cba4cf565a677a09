package store

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"time"

	"example.com/catena/internal/base/release"
	"example.com/catena/internal/base/wire"
	"example.com/catena/internal/storage/store/ids"
)

// A named ID that ends or is erased leaves a mark, which turns away the calls with that name that may have begun while it was known.
// It is a row among the named IDs, so moves, backups, exports and the sweep treat it as one. It has only a hash of the name, and no outcome.
//
// A mark goes only once those calls cannot run anyway: see checkBegan. A call that does not say when it began always could, so its mark stays for good.

// markLife is the least time for which a mark outlasts the beginning of the last call that it turns away.
const markLife = ids.Millis(time.Hour / time.Millisecond)

// markVerdict is one that no call leaves under a named ID. A mark of level 1 has nothing else, and any other its times.
var markVerdict = appendVerdict(nil, &wire.Request{Kind: wire.KindResolve}, &wire.Outcome{Status: wire.TooOld})

// IsMark reports whether the row of a named ID with this value is a mark.
func IsMark(v *wire.Value) bool { return markIn(v) != mark{} }

func (r *Row) isMark() bool { return r.Kind == NamedIDRow && IsMark(&r.Value) }

// LevelOfID returns the least level at which every head heeds a row among the named IDs.
func LevelOfID(v *wire.Value) release.Level {
	if IsTombstone(v) || isTimedFence(v) || IsMark(v) && len(v.Bytes) > len(markVerdict) {
		return release.Level2
	} else if wellFormed(v.Bytes) && stampIn(v.Bytes) != (stamp{}) {
		return release.Level1
	}
	return release.Level0
}

// mark is the content of such a row. The zero value turns nothing away.
type mark struct {
	// gone is when the ID went. A call that began earlier is a repeat.
	gone ids.Millis
	// from is when a call must have begun to pass. It is later than gone if a call ahead of the clocks may have had the outcome.
	from ids.Millis
	// until is the row's deadline, or ids.Never.
	until ids.Millis
}

func erasure(from ids.Millis) mark { return mark{from - mostAhead - 1, from, from + markLife} }

func (m mark) isErasure() bool { return m.gone == erasure(m.from).gone }

// fitsLevel1 reports whether the deadline alone tells the mark.
func (m mark) fitsLevel1() bool { return m == erasure(m.from) }

func markIn(v *wire.Value) mark {
	rest, is := bytes.CutPrefix(v.Bytes, markVerdict)
	if !is {
		return mark{}
	} else if len(rest) == 0 {
		return erasure(ids.Millis(v.Deadline) - markLife)
	}
	d := wire.NewDecoder(rest)
	if m := (mark{decodeMillis(&d), decodeMillis(&d), cmp.Or(ids.Millis(v.Deadline), ids.Never)}); d.Err() == nil && !d.More() {
		return m
	}
	return mark{}
}

func (m mark) value() wire.Value {
	v := wire.Value{Kind: wire.Bytes, Bytes: appendUvarints(bytes.Clone(markVerdict), uint64(m.gone), uint64(m.from))}
	if m.until != ids.Never {
		v.Deadline = wire.Deadline(m.until)
	}
	return v
}

// valueAt has the form of a level, if that can tell the mark.
func (m mark) valueAt(level release.Level) wire.Value {
	v := m.value()
	if level < release.Level2 && m.fitsLevel1() {
		v.Bytes = markVerdict
	}
	return v
}

// join returns the mark that turns away the calls of both.
func (m mark) join(other mark) mark {
	return mark{max(m.gone, other.gone), max(m.from, other.from), max(m.until, other.until)}
}

// earliestIn returns the least that meta.earliest must be in a shard that has this mark.
func earliestIn(v *wire.Value) ids.Millis {
	if m := markIn(v); m.isErasure() {
		return m.from
	}
	return 0
}

// EarliestCallRow returns the mark of every ID in a partition. It takes a shard's earliest call to whichever shard adopts it.
func EarliestCallRow(partition []byte, earliest ids.Millis) *Row {
	return &Row{NamedIDRow, partition, markName(nil), erasure(earliest).valueAt(release.Level1)}
}

// noName is that of a mark which no call looks for.
var noName = new(sha256.Sum256([]byte("the mark of no ID")))[:]

// BareEarliestCallRow returns the mark of no ID. It is enough where the marks of the last hour go along.
func BareEarliestCallRow(partition []byte, earliest ids.Millis) *Row {
	row := EarliestCallRow(partition, earliest)
	row.Name = noName
	return row
}

// Renamed returns what stands for a row among the named IDs, which has been given another partition's name.
// A mark of level 1 cannot be found there, and does not tell its ID, so it becomes that of all.
func (r *Row) Renamed() *Row {
	if bytes.Equal(r.Value.Bytes, markVerdict) && !bytes.Equal(r.Name, noName) {
		return EarliestCallRow(r.Partition, earliestIn(&r.Value))
	}
	return r
}

// markName leaves out the partition, so that a mark holds after an import under another name.
func markName(name []byte) []byte {
	return new(sha256.Sum256(append([]byte("the mark of an ID"), name...)))[:]
}

// level1MarkName is where heads of level 1 leave and seek a mark.
func level1MarkName(partition, name []byte) []byte {
	return new(sha256.Sum256(append(wire.AppendBytes([]byte("forgotten ID"), partition), name...)))[:]
}

// markNames returns the rows that may have a mark for the request's name.
func (r *request) markNames(m *meta) [][]byte {
	if m.earliest != 0 && min(r.beganFrom(m.time), m.time-markLife) < m.earliest {
		return [][]byte{markName(r.Name), level1MarkName(r.Partition, r.Name), markName(nil)}
	}
	return [][]byte{markName(r.Name)}
}

func (x *execution) markOf(r *request) (m mark, _ error) {
	for _, name := range r.markNames(&x.overlay.meta) {
		var row wire.Value
		if err := x.view.get(new(x.view.partition.Key(spaceNamed, name)), true, &row); err != nil {
			return m, err
		}
		m = m.join(markIn(&row))
	}
	return m, nil
}

// fenceID must go with every erasure of a named ID's row. It reads no row, and deletes none.
//
// listed is a time of the shard at which the ID had its outcome, or zero for the present. With one,
// any number of entries leave the shard's time as it is, which each must otherwise raise by a millisecond.
func (x *execution) fenceID(partition, name []byte, listed ids.Millis, forGood bool) {
	passed := min(cmp.Or(listed, ids.Never), max(x.header.time, ids.Millis(wire.MinDeadline))) + 1
	x.leaveBehind(max(passed, x.shardTime()) + mostAhead)
	m := erasure(x.overlay.meta.earliest)
	if forGood && x.header.level >= release.Level2 {
		m.until = ids.Never
	}
	row := namedID{partition, markName(name), m.valueAt(x.header.level)}
	if x.header.level < release.Level2 {
		row.name = level1MarkName(partition, name)
	}
	x.log(&row)
}

// fenceEnd adds to the mark that the request's ID has, so that it turns away this call, which began after the ID's end.
func (x *execution) fenceEnd(r *request, end wire.Deadline) {
	from := ids.Millis(r.Began) + 1
	x.addMark(r, mark{ids.Millis(end), from, from + max(ids.Millis(r.Keep), markLife)})
}

// fenceResolved is for a resolve that a mark turns away. It may be about the use that has gone, so it can
// report no cancellation. Or it may be about a call that is on its way, so the mark now covers all that have begun.
func (x *execution) fenceResolved(r *request) error {
	if x.header.level < release.Level2 {
		return nil
	} else if err := x.checkWritable(r); err != nil {
		return err
	}
	m := x.markOfAllBegun(r)
	if r.mark.until != ids.Never {
		m.until = m.from + r.mark.until - r.mark.from
	}
	x.addMark(r, m)
	return nil
}

// markOfAllBegun turns away every call that has begun. One may have taken the time that the present mark offers, and must get no second offer.
func (x *execution) markOfAllBegun(r *request) mark {
	latest := x.shardTime() + mostAhead
	begun := max(x.shardTime(), r.mark.from)
	if !r.undated() {
		begun = max(begun, ids.Millis(r.Began))
	}
	return mark{min(begun, latest) + 1, latest + 1, ids.Never}
}

func (x *execution) addMark(r *request, m mark) {
	if m = m.join(r.mark); m != r.mark && x.header.level >= release.Level2 {
		x.log(&namedID{r.Partition, markName(r.Name), m.value()})
	}
}

// adoptMark joins another cluster's mark with the row that has its name.
func (x *execution) adoptMark(r *request, row *wire.Value) error {
	if err := x.header.level.Allows("importing the marks of ended or forgotten IDs", LevelOfID(r.Verdict)); err != nil {
		return err
	}
	earliest := earliestIn(r.Verdict)
	if earliest > x.shardTime()+2*mostAhead {
		return errors.New("it was forgotten at a time that is over a minute ahead of this cluster's clocks")
	}
	if err := x.checkWritable(r); err != nil {
		return err
	}
	x.leaveBehind(earliest)
	if m := markIn(row).join(markIn(r.Verdict)); m != markIn(row) {
		x.log(&namedID{r.Partition, r.Name, m.valueAt(LevelOfID(r.Verdict))})
	}
	return nil
}
