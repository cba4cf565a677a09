//go:build !faults

package faultfs

import "github.com/cockroachdb/pebble/v2/vfs"

// Wrap returns the file system through which a node reaches its data folder dir.
func Wrap(fs vfs.FS, _ string) vfs.FS { return fs }
