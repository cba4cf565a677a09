package ship

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"
)

// Files is what a sender needs of a file system.
type Files interface {
	Open(path string, options ...vfs.OpenOption) (vfs.File, error)
	PathJoin(parts ...string) string
}

// Sender writes the stream of files that do not change, and can go on from any byte that it has written.
type Sender struct {
	fs     Files
	dir    string
	names  []string
	verify func(string) error
	// The first verified files are accepted, and hash covers the first hashed bytes of the stream.
	verified int
	hashed   int64
	hash     *xxh3.Hasher
}

// NewSender sends the named files of dir. The stream goes past a file only once verify has accepted its path,
// and a receiver uses nothing of a stream that lacks its end.
func NewSender(fs Files, dir string, names []string, verify func(string) error) *Sender {
	return &Sender{fs: fs, dir: dir, names: names, verify: verify, hash: xxh3.New()}
}

// Send writes the stream to w, but for its first from bytes. Calls must not overlap.
func (s *Sender) Send(ctx context.Context, w io.Writer, from int64) error {
	if from < 0 || from > s.hashed+int64(s.hash.Size()) {
		return fmt.Errorf("the stream cannot go on from byte %d, since only %d were sent", from, s.hashed)
	}
	p, buffer := &pass{Sender: s, to: w, from: from}, make([]byte, BufferSize)
	if _, err := io.WriteString(p, magic); err != nil {
		return err
	}
	for i, name := range s.names {
		// The stream's rate would not make up for a pause before each file.
		var verifying errgroup.Group
		if i == s.verified {
			verifying.Go(s.verifyNext)
		}
		err := p.sendFile(ctx, name, buffer)
		if err := cmp.Or(verifying.Wait(), err); err != nil {
			return err
		}
	}
	if _, err := p.Write([]byte{0}); err != nil {
		return err
	}
	return p.send(s.hash.Sum(nil))
}

func (s *Sender) verifyNext() error {
	err := s.verify(s.fs.PathJoin(s.dir, s.names[s.verified]))
	if err == nil {
		s.verified++
	}
	return err
}

// pass is one call of Send, which has come to byte at of the stream.
type pass struct {
	*Sender
	to       io.Writer
	at, from int64
}

func (p *pass) sendFile(ctx context.Context, name string, buffer []byte) (err error) {
	f, err := p.fs.Open(p.fs.PathJoin(p.dir, name), vfs.SequentialReadsOption)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, f.Close()) }()
	info, err := f.Stat()
	if err != nil {
		return err
	}
	header, size := append([]byte{byte(len(name))}, name...), info.Size()
	if _, err := p.Write(binary.BigEndian.AppendUint64(header, uint64(size))); err != nil {
		return err
	}
	skipped := min(max(min(p.from, p.hashed)-p.at, 0), size)
	if p.at += skipped; skipped == 0 {
		return copyExactly(ctx, p, f, uint64(size), buffer)
	}
	return copyExactly(ctx, p, io.NewSectionReader(f, skipped, size-skipped), uint64(size-skipped), buffer)
}

// Write takes the next bytes of the stream.
func (p *pass) Write(b []byte) (int, error) {
	if fresh := p.at + int64(len(b)) - p.hashed; fresh > 0 {
		_, _ = p.hash.Write(b[int64(len(b))-fresh:]) // it never fails
		p.hashed += fresh
	}
	return len(b), p.send(b)
}

func (p *pass) send(b []byte) (err error) {
	if known := max(p.from-p.at, 0); known < int64(len(b)) {
		_, err = p.to.Write(b[known:])
	}
	p.at += int64(len(b))
	return err
}
