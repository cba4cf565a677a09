package store

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"time"

	"example.com/catena/internal/base/wire"
	"example.com/catena/internal/storage/store/ids"
)

// A forgotten ID leaves a mark, which turns away the calls with that name that may have begun before its erasure.
// It is a row among the named IDs, so moves, backups and the sweep treat it as one. It has only a hash of the name, and no outcome.

// markLife is for how long a mark outlasts the beginning of the last call that it turns away.
const markLife = ids.Millis(time.Hour / time.Millisecond)

// markVerdict is one that no call leaves under a named ID.
var markVerdict = appendVerdict(nil, &wire.Request{Kind: wire.KindResolve}, &wire.Outcome{Status: wire.TooOld})

// IsMark reports whether the row of a named ID with this value is the mark of a forgotten one.
func IsMark(v *wire.Value) bool { return bytes.Equal(v.Bytes, markVerdict) }

func (r *Row) isMark() bool { return r.Kind == NamedIDRow && IsMark(&r.Value) }

func (r *request) markName() []byte {
	return new(sha256.Sum256(append(wire.AppendBytes([]byte("forgotten ID"), r.Partition), r.Name...)))[:]
}

func (r *request) mark(earliest ids.Millis) *namedID {
	return &namedID{r.Partition, r.markName(), wire.Value{Kind: wire.Bytes, Bytes: markVerdict, Deadline: wire.Deadline(earliest + markLife)}}
}

// earliestIn returns the time from which a call must have begun to pass a mark.
func earliestIn(mark *wire.Value) ids.Millis { return ids.Millis(mark.Deadline) - markLife }

func (r *request) undated() bool { return r.Undated || r.Began == 0 }

// beganFrom returns the earliest time at which the call may have begun, as far as marks can matter.
func (r *request) beganFrom(shardTime ids.Millis) ids.Millis {
	if r.undated() {
		return min(cmp.Or(ids.Millis(r.Began), shardTime), shardTime) - markLife
	}
	return ids.Millis(r.Began)
}
