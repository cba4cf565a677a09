package record

import (
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/ids"
)

// AppendStamp encodes a stamp for AppendFullVerdict.
func AppendStamp(b []byte, s *ids.Stamp) []byte {
	b = appendUvarints(b, uint64(s.Made), uint64(s.Fence.Gone), uint64(s.Keep))
	if b = wire.AppendBool(wire.AppendBool(b, s.Dated), s.AfterUndated); s.TracesEnd {
		// Release 0.8.0 ignores what follows the From.
		return wire.AppendBool(appendUvarints(b, uint64(s.SureFrom), uint64(s.Fence.From)), true)
	} else if s.Fence.From <= s.Fence.Gone {
		return appendUnlessZero(b, uint64(s.SureFrom))
	}
	// Release 0.7.0 ignores what follows the SureFrom.
	return appendUvarints(b, uint64(s.SureFrom), uint64(s.Fence.From))
}

// StampIn returns the zero value for a verdict that has none.
func StampIn(verdict []byte) ids.Stamp {
	_, encoded := listIn(verdict)
	d := wire.NewDecoder(encoded)
	s := ids.Stamp{Made: decodeMillis(&d), Fence: ids.Fence{Gone: decodeMillis(&d)}, Keep: decodeMillis(&d), Dated: d.Bool(), AfterUndated: d.Bool()}
	if d.More() {
		s.SureFrom = decodeMillis(&d)
	}
	if d.More() {
		s.Fence.From = decodeMillis(&d)
	}
	if s.TracesEnd = d.More() && d.Bool(); d.Err() != nil || s.Keep > ids.Millis(wire.MaxDeadline) {
		return ids.Stamp{}
	}
	return s
}
