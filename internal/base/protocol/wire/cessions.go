package wire

import (
	"encoding/binary"

	"example.com/catena/internal/base/protocol/cluster"
)

// AppendCessions encodes a list for a log or a database.
func AppendCessions(b []byte, c cluster.Cessions) []byte {
	b = binary.AppendUvarint(b, uint64(len(c)))
	for _, one := range c {
		if b = append(AppendBytes(b, string(one.To)), 0); one.TakenBack {
			b[len(b)-1] = 1
		}
	}
	return b
}

// Cessions reads what AppendCessions wrote.
func (d *Decoder) Cessions() (c cluster.Cessions) {
	for n := d.Uvarint(); n > 0 && d.Err() == nil; n-- {
		to, takenBack := cluster.Promotion(d.Bytes()), d.Byte()
		if to == "" || takenBack > 1 || len(c) > 0 && to <= c[len(c)-1].To {
			d.Fail()
		}
		c = append(c, cluster.Cession{To: to, TakenBack: takenBack == 1})
	}
	return c
}
