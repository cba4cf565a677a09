//go:build !linux

package wal

import "github.com/cockroachdb/pebble/v2/vfs"

// bypassCache does nothing: direct I/O is used only on Linux.
func bypassCache(vfs.File) (block int) { return blockSize }

// Apply implements vfs.OpenOption, and does nothing either.
func (Uncached) Apply(vfs.File) {}
