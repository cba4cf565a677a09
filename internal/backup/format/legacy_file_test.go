package format

import (
	"crypto/sha256"
	"errors"
	"io"
	"os"
	"sync/atomic"
)

// writeFile stores the blocks that fill hands over as release 0.5.0 did, and adds the bytes that it writes to total.
func writeFile(path string, total *atomic.Int64, fill func(take func(block []byte) error) error) (f ShardFile, err error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return f, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	sum := &digest{hash: sha256.New(), total: total}
	out, err := NewCompressor(io.MultiWriter(file, sum))
	if err != nil {
		return f, err
	}
	err = fill(func(block []byte) error {
		if err := checkBlockSize(len(block)); err != nil {
			return err
		}
		if err := Records(block, f.Add); err != nil {
			return err
		}
		if _, err := out.Write(AppendBlockHeader(nil, block)); err != nil {
			return err
		}
		_, err := out.Write(block)
		return err
	})
	if err != nil {
		return f, err
	}
	if err := out.Close(); err != nil {
		return f, err
	}
	f.Size, f.SHA256 = sum.size, sum.String()
	return f, file.Sync()
}
