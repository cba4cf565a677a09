package blocks

import (
	"encoding/binary"
	"errors"
	"math"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/rowblk"
)

const (
	// A block of the index ends at fullIndex bytes and leastInIndex keys. Readers hold the last key of every such block at once.
	fullIndex    = 4 << 10
	leastInIndex = 16
	// handlesInFooter is the room that the footer has for the places of two blocks.
	handlesInFooter = 4 * binary.MaxVarintLen64
	twoLevelIndex   = 2
)

// Index lists a table's blocks in the order of their keys. They may lie anywhere in the file.
type Index struct {
	keys   [][]byte
	places []Place
}

// Add takes the next key, which it keeps.
func (x *Index) Add(key []byte, p Place) { x.keys, x.places = append(x.keys, key), append(x.places, p) }

// Ending returns what makes a table of a file with these blocks, when it is written at their end. Padding may come before the footer.
func (x *Index) Ending(end uint32) (index, footer []byte, err error) {
	const besideKey, besideKeys = 80, 1 << 10
	room := besideKeys
	for _, key := range x.keys {
		room += len(key) + besideKey
	}
	e := ending{start: uint64(end), bytes: make([]byte, 0, room)}
	part, top := rowblk.Writer{RestartInterval: 1}, rowblk.Writer{RestartInterval: 1}
	var parts, blockBytes uint64
	for i, key := range x.keys {
		p := x.places[i]
		blockBytes += uint64(p.Size)
		err = errors.Join(err, part.Add(setKey(key), appendHandle(nil, uint64(p.Offset), int(p.Size)-block.TrailerLen)))
		if part.EstimatedSize() >= fullIndex && part.EntryCount() >= leastInIndex || i == len(x.keys)-1 {
			err = errors.Join(err, top.Add(setKey(key), e.add(&part)))
			parts++
		}
	}
	topHandle := e.add(&top)

	number := func(n uint64) []byte { return binary.AppendUvarint(nil, n) }
	properties, meta := rowblk.Writer{RestartInterval: math.MaxInt32}, rowblk.Writer{RestartInterval: 1}
	err = errors.Join(err,
		properties.AddRawString("rocksdb.block.based.table.index.type", le.AppendUint32(nil, twoLevelIndex)),
		properties.AddRawString("rocksdb.comparator", []byte(pebble.DefaultComparer.Name)),
		properties.AddRawString("rocksdb.data.size", number(uint64(end))),
		properties.AddRawString("rocksdb.index.partitions", number(parts)),
		properties.AddRawString("rocksdb.num.data.blocks", number(uint64(len(x.keys)))),
		properties.AddRawString("rocksdb.num.entries", number(uint64(len(x.keys)))),
		properties.AddRawString("rocksdb.raw.value.size", number(blockBytes)),
	)
	err = errors.Join(err, meta.AddRawString("rocksdb.properties", e.add(&properties)))

	handles := make([]byte, handlesInFooter)
	copy(handles, append(e.add(&meta), topHandle...))
	magic, version := sstable.TableFormatPebblev4.AsTuple()
	footer = append(le.AppendUint32(append([]byte{byte(block.ChecksumTypeCRC32c)}, handles...), version), magic...)
	return e.bytes, footer, err
}

// ending gathers the blocks that follow a table's values.
type ending struct {
	start uint64
	bytes []byte
}

// add takes w's block, and returns its handle.
func (e *ending) add(w *rowblk.Writer) []byte { return e.addBlock(w.Finish()) }

func (e *ending) addBlock(content []byte) []byte {
	at := len(e.bytes)
	e.bytes = append(append(e.bytes, content...), byte(block.NoCompressionIndicator))
	e.bytes = le.AppendUint32(e.bytes, uint32(checksum(e.bytes[at:])))
	return appendHandle(nil, e.start+uint64(at), len(content))
}

func appendHandle(b []byte, offset uint64, length int) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(b, offset), uint64(length))
}
