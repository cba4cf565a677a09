// Package ship copies a flat folder through a stream. The stream is a line that
// names its format; each file as a name behind its length in one byte, a size in
// eight bytes and the content; a zero byte; and a hash of all that.
package ship

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"regexp"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"example.com/catena/internal/storage/diskmeter"
)

const (
	magic = "catena snapshot 2\n"
	// BufferSize is how much either end copies at a time.
	BufferSize = 256 << 10
	// step is how much a file may grow before its writing starts, so that its sync has little left to do.
	step = 1 << 20
)

var plainName = regexp.MustCompile(`^[0-9A-Za-z][0-9A-Za-z._-]*$`)

func copyExactly(ctx context.Context, w io.Writer, r io.Reader, size uint64, buffer []byte) error {
	for size > 0 {
		if err := ctx.Err(); err != nil {
			return err
		}
		part := buffer[:min(size, uint64(len(buffer)))]
		if err := fill(r, part); err != nil {
			return err
		}
		if _, err := w.Write(part); err != nil {
			return err
		}
		size -= uint64(len(part))
	}
	return nil
}

func fill(r io.Reader, b []byte) error {
	_, err := io.ReadFull(r, b)
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}

// Receive creates and syncs the files of a stream in dir, which it does not sync. After an error they are of no use.
func Receive(ctx context.Context, fs vfs.FS, dir string, r io.Reader) error {
	hash := xxh3.New()
	in, buffer := io.TeeReader(r, hash), make([]byte, BufferSize)
	if err := fill(in, buffer[:len(magic)]); err != nil {
		return err
	}
	if start := buffer[:len(magic)]; string(start) != magic {
		return fmt.Errorf("the stream starts with %q, and this version knows only %q", start, magic)
	}
	for {
		if err := fill(in, buffer[:1]); err != nil {
			return err
		}
		n := int(buffer[0])
		if n == 0 {
			break
		}
		if err := fill(in, buffer[:n+8]); err != nil {
			return err
		}
		name, size := string(buffer[:n]), binary.BigEndian.Uint64(buffer[n:])
		if !plainName.MatchString(name) {
			return fmt.Errorf("the stream has a file named %q", name)
		}
		if err := receiveFile(ctx, fs, fs.PathJoin(dir, name), in, size, buffer); err != nil {
			return err
		}
	}
	sum := buffer[:hash.Size()]
	if err := fill(r, sum); err != nil {
		return err
	}
	if !bytes.Equal(sum, hash.Sum(nil)) {
		return errors.New("the stream's checksum is wrong")
	}
	return nil
}

func receiveFile(ctx context.Context, fs vfs.FS, path string, r io.Reader, size uint64, buffer []byte) error {
	f, err := fs.Create(path, diskmeter.CatchUp)
	if err != nil {
		return err
	}
	f = vfs.NewSyncingFile(f, vfs.SyncingFileOptions{BytesPerSync: step})
	if err = copyExactly(ctx, f, r, size, buffer); err == nil {
		err = f.Sync()
	}
	return errors.Join(err, f.Close())
}
