package lookup

import "bytes"

// mostReuses bounds how long candidates go without a filter that has been read since, and their tables without being marked as used.
const mostReuses = 64

// neighbourhood is a range of keys that all have the same candidates. A call's keys mostly
// lie in one, and finding the candidates takes several waits for memory in each of some 20 layers.
type neighbourhood struct {
	view *view
	// The range lies between these two keys. It has no end if before is nil.
	after, before []byte
	candidates    []candidate
	reuses        int
}

func (n *neighbourhood) forget() {
	clear(n.candidates)
	*n = neighbourhood{candidates: n.candidates[:0]}
}

// candidatesFor returns the tables whose ranges have the key, the newest first.
func (n *neighbourhood) candidatesFor(v *view, key []byte, b *Buffer) []candidate {
	if n.reuses++; n.view == v && n.reuses <= mostReuses && bytes.Compare(n.after, key) < 0 && (n.before == nil || bytes.Compare(key, n.before) < 0) {
		return n.candidates
	}
	n.forget()
	n.view = v
	for _, layer := range v.layers {
		i := firstReaching(layer, key)
		if i > 0 {
			n.beginAfter(layer[i-1].last)
		}
		switch {
		case i == len(layer):
		case bytes.Compare(key, layer[i].first) < 0:
			n.endBefore(layer[i].first)
		default:
			n.beginAfter(layer[i].first)
			n.endBefore(layer[i].last)
			n.candidates = append(n.candidates, layer[i].candidate(b))
		}
	}
	return n.candidates
}

func (n *neighbourhood) beginAfter(key []byte) {
	if bytes.Compare(key, n.after) > 0 {
		n.after = key
	}
}

func (n *neighbourhood) endBefore(key []byte) {
	if n.before == nil || bytes.Compare(key, n.before) < 0 {
		n.before = key
	}
}
