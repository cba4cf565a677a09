// Package gather writes pieces of memory to adjacent places in a file, without joining them first.
// vfs.File has no such method, so each wrapper of a file passes it on by being a Writer.
package gather

import (
	"errors"
	"io"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// mostParts is how many one system call takes.
const mostParts = 1024

// Writer is a file that can do so.
type Writer interface {
	// WritePartsAt writes all of them, one behind the other, or fails. It does not change parts.
	WritePartsAt(parts [][]byte, offset int64) error
}

// WriteAt is WritePartsAt for any file. One that is no Writer is given a copy, so no wrapper is passed by.
func WriteAt(f io.WriterAt, parts [][]byte, offset int64) error {
	if w, ok := f.(Writer); ok {
		return w.WritePartsAt(parts, offset)
	}
	_, err := f.WriteAt(slices.Concat(parts...), offset)
	return err
}

// Size returns the bytes of all parts.
func Size(parts [][]byte) (size int) {
	for _, part := range parts {
		size += len(part)
	}
	return size
}

// File makes a Writer of a file of the operating system.
type File struct {
	vfs.File
	Path string
}

// WritePartsAt implements Writer.
func (f File) WritePartsAt(parts [][]byte, offset int64) error {
	err := writeAll(parts, offset, func(parts [][]byte, offset int64) (int, error) { return unix.Pwritev(int(f.Fd()), parts, offset) })
	if err != nil {
		return &os.PathError{Op: "write", Path: f.Path, Err: err}
	}
	return nil
}

// writeAll goes on after writes that were cut short.
func writeAll(parts [][]byte, offset int64, write func([][]byte, int64) (int, error)) error {
	for len(parts) > 0 {
		n, err := write(parts[:min(len(parts), mostParts)], offset)
		switch {
		case errors.Is(err, unix.EINTR):
			continue
		case err != nil:
			return err
		case n == 0 && len(parts[0]) > 0:
			return io.ErrShortWrite
		}
		for offset += int64(n); len(parts) > 0 && n >= len(parts[0]); parts = parts[1:] {
			n -= len(parts[0])
		}
		if n > 0 {
			parts = append([][]byte{parts[0][n:]}, parts[1:]...)
		}
	}
	return nil
}
