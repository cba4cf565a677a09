package backup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"io"
	"io/fs"
	"slices"
	"sync/atomic"

	"github.com/klauspost/compress/zstd"
	"github.com/zeebo/xxh3"

	"example.com/catena/internal/base/wire"
	"example.com/catena/internal/storage/store"
)

const (
	// maxBlock is more than blockSize and the largest record together.
	maxBlock = wire.MaxMessage
	// blockHeader is a block's length and its hash. A restore that resumes never
	// reads a block again, so it cannot wait for the checksum of the whole file.
	blockHeader = 4 + 8
	// window bounds the memory of compression, both ways.
	window = 1 << 20
)

// Records visits the records of a block. Each comes with its encoded form, and is valid until visit returns.
func Records(block []byte, visit func(r *store.Row, encoded []byte) error) error {
	var r store.Row
	for len(block) > 0 {
		d := wire.NewDecoder(block)
		if r.Decode(&d); d.Err() != nil {
			return errors.New("a record is malformed")
		}
		rest := d.Rest()
		if err := visit(&r, block[:len(block)-len(rest)]); err != nil {
			return err
		}
		block = rest
	}
	return nil
}

func (c *Counts) add(r *store.Row, _ []byte) error {
	switch r.Kind {
	case store.KeyRow:
		c.Keys++
	case store.NamedIDRow, store.ExpiringIDRow:
		c.IDs++
	default:
		c.Others++
	}
	return nil
}

// digest sums up a file's bytes.
type digest struct {
	hash  hash.Hash
	size  int64
	total *atomic.Int64
}

func (d *digest) Write(p []byte) (int, error) {
	d.size += int64(len(p))
	d.total.Add(int64(len(p)))
	return d.hash.Write(p)
}

func (d *digest) String() string { return hex.EncodeToString(d.hash.Sum(nil)) }

// checkBlockSize is for writing as for reading, so that no file is made that cannot be read.
func checkBlockSize(size int) error {
	if size > maxBlock {
		return fmt.Errorf("a block of %d bytes is over the limit of %d", size, maxBlock)
	}
	return nil
}

func newCompressor(out io.Writer) (*zstd.Encoder, error) {
	return zstd.NewWriter(out, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
		zstd.WithWindowSize(window), zstd.WithSingleSegment(false))
}

func appendBlockHeader(b, block []byte) []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(b, uint32(len(block))), xxh3.Hash(block))
}

// opener opens one file of a backup.
type opener func(context.Context) (io.ReadCloser, error)

// source remembers why a file could not be read. Whoever decodes it would take that for damage.
type source struct {
	io.Reader
	failed error
}

func (s *source) Read(p []byte) (int, error) {
	n, err := s.Reader.Read(p)
	if err != nil && err != io.EOF {
		s.failed = err
	}
	return n, err
}

// read lets use read the piece, and then checks all of it. path is for people. It adds the bytes that it reads to total.
func (p *Piece) read(ctx context.Context, path string, open opener, total *atomic.Int64, use func(io.Reader) error) error {
	file, err := open(ctx)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("the backup is incomplete: %w", err)
	} else if err != nil {
		return err
	}
	defer file.Close()
	in, sum := &source{Reader: file}, &digest{hash: sha256.New(), total: total}
	if err = use(io.TeeReader(in, sum)); err == nil {
		_, _ = io.Copy(sum, in)
	}
	switch {
	case in.failed != nil:
		return fmt.Errorf("%s: %w", path, in.failed)
	case err != nil:
		return err
	case sum.size != p.Size:
		return finalErr(fmt.Errorf("%s is damaged: it has %d bytes, and should have %d", path, sum.size, p.Size))
	case sum.String() != p.SHA256:
		return finalErr(fmt.Errorf("%s is damaged: its checksum does not match", path))
	}
	return nil
}

// readBlocks hands each block of a shard's file to take. A block is valid until take returns.
func readBlocks(file io.Reader, take func(block []byte) error) error {
	inflated, err := zstd.NewReader(file, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(window))
	if err != nil {
		return err
	}
	defer inflated.Close()
	var block []byte
	for header := make([]byte, blockHeader); ; {
		_, err := io.ReadFull(inflated, header)
		size := int(binary.LittleEndian.Uint32(header))
		if err == io.EOF {
			return nil
		}
		if err := cmp.Or(err, checkBlockSize(size)); err != nil {
			return err
		}
		block = slices.Grow(block[:0], size)[:size]
		if _, err := io.ReadFull(inflated, block); err != nil {
			return fmt.Errorf("a block is cut short: %w", err)
		}
		if xxh3.Hash(block) != binary.LittleEndian.Uint64(header[4:]) {
			return errors.New("a block is damaged")
		}
		if err := take(block); err != nil {
			return err
		}
	}
}
