package wire

import "encoding/hex"

// KindOf returns the kind of an encoded request, which need not be valid.
func KindOf(request []byte) Kind { return Kind(request[0] & kindBits) }

// IsDeliberate returns that field of an encoded request. No other request can clear a partition.
func IsDeliberate(request []byte) bool { return request[0]&deliberateBit != 0 }

// Cleared returns the partitions of which a valid request deletes every key.
func (r *Request) Cleared() (partitions [][]byte) {
	ops, _, _ := r.Parse(nil)
	for i := range ops {
		if ops[i].Code == OpDeletePrefix && len(ops[i].Key) == 0 {
			partitions = withName(partitions, r.In(&ops[i]))
		}
	}
	return partitions
}

// ID returns a write's ID as its caller would spell it.
func (r *Request) ID() string {
	if len(r.Name) > 0 {
		return string(r.Name)
	}
	return r.Expiring.String()
}

// String returns the UUID in its usual form.
func (u *UUID) String() string {
	text := make([]byte, 0, 36)
	for _, group := range [...][]byte{u[:4], u[4:6], u[6:8], u[8:10]} {
		text = append(hex.AppendEncode(text, group), '-')
	}
	return string(hex.AppendEncode(text, u[10:]))
}
