//go:build !linux

package threads

// Tune does nothing on this system.
func Tune() {}
