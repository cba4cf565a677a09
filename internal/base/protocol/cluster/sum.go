package cluster

import "hash/crc32"

// EntrySum is the CRC-32C of an entry's payload. The head makes it, and it then travels with the entry, so that
// no member can vouch for bytes that were damaged before it logged them. Zero stands for none, and so checks nothing.
type EntrySum uint32

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// SumOf makes a payload's sum.
func SumOf(payload []byte) EntrySum { return EntrySum(crc32.Checksum(payload, castagnoli)) }

// Summed returns e with a sum, which is the one that it has, if any.
func (e Entry) Summed() Entry {
	if e.Sum == 0 {
		e.Sum = SumOf(e.Payload)
	}
	return e
}

// Intact reports whether the payload has the entry's sum.
func (e Entry) Intact() bool { return e.Sum == 0 || e.Sum == SumOf(e.Payload) }
