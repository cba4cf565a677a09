package wal

import (
	"encoding/binary"
	"math"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
)

// holdings is what the log has of one shard.
type holdings struct {
	history cluster.History
	index   index
	// reach is the highest entry that the shard's copy must have even if the log
	// does not. It falls only when a new History drops that entry.
	reach cluster.Seq
	// memo and disowned stay when the rest is erased.
	memo     cluster.Memo
	disowned bool
}

func (h *holdings) erased() holdings { return holdings{memo: h.memo, disowned: h.disowned} }

// setHistory drops the entries that are not on the new table.
func (h *holdings) setHistory(history cluster.History) {
	h.reach = min(h.reach, h.history.Table.Fork(history.Table)-1)
	h.history, h.index = history, h.index.onTable(history.Table)
}

func (h *holdings) empty() bool {
	return h.history.Promised == 0 && len(h.history.Table) == 0 && len(h.index) == 0 && h.reach == 0
}

// checkpoint is the log's whole state at the start of a segment. It lets Open
// skip the older segments, and tells it which files must exist.
type checkpoint struct {
	damaged bool
	// files has the segments oldest first, down to the checkpoint's own, and
	// every file that a run needs.
	files  []*file
	shards map[cluster.ShardID]*holdings
}

func appendNumbers(b []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		b = binary.AppendUvarint(b, n)
	}
	return b
}

func bit(set bool) uint64 {
	if set {
		return 1
	}
	return 0
}

func appendHistory(b []byte, h cluster.History) []byte {
	b = appendNumbers(b, uint64(h.Promised), uint64(len(h.Table)))
	for _, p := range h.Table {
		b = appendNumbers(b, uint64(p.Epoch), uint64(p.Seq))
	}
	return b
}

func appendSpan(b []byte, s cluster.Span) []byte {
	return appendNumbers(b, uint64(s.First), uint64(s.Last-s.First))
}

// The flags of a file in a checkpoint.
const (
	flagSpill = 1 << iota
	flagScarred
	flagDrafts
	allFlags = 1<<iota - 1
)

func appendFile(b []byte, f *file) []byte {
	flags := flagSpill*bit(f.spill) | flagScarred*bit(f.scarred) | flagDrafts*bit(len(f.drafts) > 0)
	b = appendNumbers(b, f.number, f.salt, flags, uint64(f.size), uint64(f.used), uint64(f.valid))
	if len(f.drafts) > 0 {
		b = appendNumbers(b, uint64(f.drafted), uint64(len(f.drafts)))
	}
	for _, id := range f.drafts {
		b = appendNumbers(b, uint64(id))
	}
	return b
}

// encode needs every track to have its table.
func (c *checkpoint) encode() []byte {
	b := appendNumbers(nil, bit(c.damaged), uint64(len(c.files)))
	place := make(map[*file]uint64, len(c.files))
	for i, f := range c.files {
		place[f] = uint64(i)
		b = appendFile(b, f)
	}
	b = appendNumbers(b, uint64(len(c.shards)))
	for id, h := range c.shards {
		b = appendHistory(appendNumbers(b, uint64(id)), h.history)
		b = appendNumbers(b, uint64(len(h.index)))
		for _, r := range h.index {
			b = appendNumbers(appendSpan(b, r.Span), uint64(r.epoch), place[r.file], uint64(r.start),
				place[r.table], uint64(r.tableAt+r.slotOffset(r.First)))
		}
	}
	for id, h := range c.shards {
		b = appendMemo(appendNumbers(b, uint64(id), uint64(h.reach)), h.memo)
	}
	for id, h := range c.shards {
		if h.disowned {
			b = appendNumbers(b, uint64(id))
		}
	}
	return b
}

// decoder reads a payload. After a mistake it returns zeros, and finish fails.
type decoder struct{ wire.Decoder }

func newDecoder(payload []byte) decoder { return decoder{wire.NewDecoder(payload)} }

func (d *decoder) require(ok bool) {
	if !ok {
		d.Fail()
	}
}

func (d *decoder) upTo(limit uint64) uint64 {
	n := d.Uvarint()
	if n > limit {
		d.Fail()
		return 0
	}
	return n
}

func (d *decoder) uint32() uint32 { return uint32(d.upTo(math.MaxUint32)) }
func (d *decoder) bool() bool     { return d.upTo(1) == 1 }

func (d *decoder) finish() error {
	d.require(!d.More())
	return d.Err()
}

func (d *decoder) history() cluster.History {
	h := cluster.History{Promised: cluster.Epoch(d.Uvarint())}
	for n := d.Uvarint(); n > 0 && d.Err() == nil; n-- {
		h.Table = append(h.Table, cluster.Position{Epoch: cluster.Epoch(d.Uvarint()), Seq: cluster.Seq(d.Uvarint())})
	}
	return h
}

func (d *decoder) span() cluster.Span {
	first := d.Uvarint()
	return cluster.Span{First: cluster.Seq(first), Last: cluster.Seq(first + d.upTo(math.MaxUint64-first))}
}

func (d *decoder) file() *file {
	number, salt, flags := d.Uvarint(), d.Uvarint(), d.upTo(allFlags)
	id := fileID{number: number, salt: salt, spill: flags&flagSpill != 0}
	f := &file{fileID: id, scarred: flags&flagScarred != 0, size: d.uint32(), used: d.uint32(), valid: d.uint32()}
	if flags&flagDrafts != 0 {
		f.drafted = int64(d.upTo(math.MaxInt64))
		for n := d.Uvarint(); n > 0 && d.Err() == nil; n-- {
			f.drafts = append(f.drafts, draftID(d.Uvarint()))
		}
	}
	return f
}

func (d *decoder) index(files []*file) index {
	pick := func() *file { return files[d.upTo(uint64(len(files)-1))] }
	var x index
	for n := d.Uvarint(); n > 0 && d.Err() == nil; n-- {
		r := run{Span: d.span(), epoch: cluster.Epoch(d.Uvarint())}
		r.track = &track{first: r.First, file: pick(), start: d.uint32(), table: pick(), tableAt: d.uint32()}
		d.require(len(x) == 0 || x[len(x)-1].Last < r.First)
		x = append(x, r)
	}
	return x
}

func decodeCheckpoint(payload []byte) (*checkpoint, error) {
	d := newDecoder(payload)
	c := &checkpoint{damaged: d.bool(), shards: map[cluster.ShardID]*holdings{}}
	for n := d.Uvarint(); n > 0 && d.Err() == nil; n-- {
		c.files = append(c.files, d.file())
	}
	d.require(len(c.files) > 0)
	for n := d.Uvarint(); n > 0 && d.Err() == nil; n-- {
		id := cluster.ShardID(d.uint32())
		c.shards[id] = &holdings{history: d.history(), index: d.index(c.files)}
	}
	// A checkpoint of release 0.2.0 ends here.
	for n := len(c.shards); n > 0 && d.More() && d.Err() == nil; n-- {
		h, reach := c.shards[cluster.ShardID(d.uint32())], cluster.Seq(d.Uvarint())
		if d.require(h != nil); h != nil {
			h.reach, h.memo = reach, d.memo()
		}
	}
	for d.More() && d.Err() == nil {
		h := c.shards[cluster.ShardID(d.uint32())]
		if d.require(h != nil); h != nil {
			h.disowned = true
		}
	}
	return c, d.finish()
}
