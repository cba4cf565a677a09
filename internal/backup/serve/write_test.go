package serve

import (
	"crypto/sha256"
	"testing"

	"example.com/catena/internal/backup/format"
	"example.com/catena/internal/backup/protocol"
	"example.com/catena/internal/backup/target"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/record"
)

func TestAPieceTakesLittleMoreMemoryThanItsLimit(t *testing.T) {
	for _, limit := range []int{leastPieceLimit, 3 << 20, protocol.MostPieceLimit} {
		p := newPacker(target.Link{}, sha256.New(), limit)
		row := record.Row{Partition: []byte("p"), Name: []byte("k"), Value: wire.Value{Kind: wire.Bytes, Bytes: make([]byte, 10_000)}}
		for p.content = nil; len(p.content) < limit; {
			if p.add(&row) {
				p.endBlock(false)
			}
		}
		if cap(p.content) > limit+3*format.BlockSize {
			t.Errorf("a piece with a limit of %d bytes takes %d", limit, cap(p.content))
		}
	}
}
