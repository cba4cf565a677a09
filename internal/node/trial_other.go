//go:build !linux

package node

import "github.com/cockroachdb/pebble/v2/vfs"

func uncache(vfs.File) {}
