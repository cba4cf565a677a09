//go:build amd64 || arm64

package prefetch

import "unsafe"

//go:noescape
func toRead(p unsafe.Pointer, size uintptr)

//go:noescape
func toWrite(p unsafe.Pointer, size uintptr)
