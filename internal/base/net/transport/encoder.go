package transport

// Encoder spares each frame the allocation of a function, which escapes through a sender's interface. It must not be copied once used.
type Encoder[T interface{ Append([]byte) []byte }] struct {
	value  T
	encode func([]byte) []byte
}

// Of returns what appends value, until the next call.
func (e *Encoder[T]) Of(value T) func([]byte) []byte {
	if e.value = value; e.encode == nil {
		e.encode = func(b []byte) []byte { return e.value.Append(b) }
	}
	return e.encode
}

// Clear lets go of the last value.
func (e *Encoder[T]) Clear() {
	var none T
	e.value = none
}
