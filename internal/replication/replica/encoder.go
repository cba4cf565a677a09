package replica

// encoder spares each frame the allocation of a function, which escapes through a sender's interface. It must not be copied once used.
type encoder[T interface{ Append([]byte) []byte }] struct {
	value  T
	encode func([]byte) []byte
}

// of returns what appends value, until the next call.
func (e *encoder[T]) of(value T) func([]byte) []byte {
	if e.value = value; e.encode == nil {
		e.encode = func(b []byte) []byte { return e.value.Append(b) }
	}
	return e.encode
}
