package gather

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// manyParts are more than one system call takes, and some are empty.
func manyParts() (parts [][]byte) {
	for i := range 2*mostParts + 3 {
		parts = append(parts, bytes.Repeat([]byte{byte(i)}, i%10))
	}
	return parts
}

func TestPartsLieOneBehindTheOther(t *testing.T) {
	path, parts := t.TempDir()+"/file", manyParts()
	f, err := vfs.Default.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	err = errors.Join(WriteAt(File{f, path}, parts, 3), WriteAt(f, parts, int64(3+Size(parts))), f.Close())
	joined := slices.Concat(parts...)
	if got, _ := os.ReadFile(path); err != nil || !bytes.Equal(got, slices.Concat(make([]byte, 3), joined, joined)) {
		t.Errorf("the file has %d bytes, not those written; the error is %v", len(got), err)
	}
}

func TestAWriteGoesOnWhereItWasCutShort(t *testing.T) {
	parts, calls := manyParts(), 0
	got := make([]byte, Size(parts))
	err := writeAll(parts, 0, func(parts [][]byte, offset int64) (int, error) {
		if calls++; calls%3 == 0 {
			return -1, unix.EINTR
		}
		joined := slices.Concat(parts...)
		return copy(got[offset:], joined[:min(len(joined), calls)]), nil
	})
	if want := slices.Concat(manyParts()...); err != nil || !bytes.Equal(got, want) || !bytes.Equal(slices.Concat(parts...), want) {
		t.Errorf("the file or the parts are wrong; the error is %v", err)
	}
}

func TestAWriteThatMakesNoProgressFails(t *testing.T) {
	for _, cause := range []error{nil, unix.ENOSPC} {
		err := writeAll(manyParts(), 0, func([][]byte, int64) (int, error) { return 0, cause })
		if err == nil || cause != nil && !errors.Is(err, cause) {
			t.Errorf("after %v the error is %v", cause, err)
		}
	}
}
