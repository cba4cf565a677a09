//go:build !linux

package cores

// Yield does nothing here.
func Yield() {}
