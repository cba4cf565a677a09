//go:build !linux

package cores

// Allowed returns no cores, since this system does not tell.
func Allowed() []int { return nil }
