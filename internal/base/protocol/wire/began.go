package wire

import "encoding/binary"

// AppendBeginAt follows the outcome of a call that cannot run with its Began, and has the time that would do.
// With that it is a new call, so only one of which no other attempt may have arrived can take it.
func AppendBeginAt(outcome []byte, at int64) []byte { return binary.AppendVarint(outcome, at) }

// BeginAt returns the time that AppendBeginAt has added to a reply, or zero.
func BeginAt(reply []byte) int64 {
	if status, reason := Peek(reply); status != TooOld && reason != ReasonClockAhead {
		return 0
	}
	d := NewDecoder(reply)
	if new(Outcome).Decode(&d); !d.More() {
		return 0
	}
	return d.Varint()
}

// HasBegan reports whether an encoded request says when its call began.
func HasBegan(request []byte) bool { return len(request) > 0 && request[0]&beganBit != 0 }
