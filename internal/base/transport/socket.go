package transport

// TryWriter is a stream that can also be written without waiting.
type TryWriter interface {
	// TryWrite writes as much of p as fits now, which may be nothing. The next
	// Write reports any failure. It must not overlap with another write.
	TryWrite(p []byte) int
}

// TryWrite is TryWriter.TryWrite for any stream. One that lacks the method takes nothing.
func TryWrite(stream any, p []byte) int {
	if w, ok := stream.(TryWriter); ok {
		return w.TryWrite(p)
	}
	return 0
}
