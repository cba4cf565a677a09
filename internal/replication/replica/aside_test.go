package replica

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/files/durable"
	"example.com/catena/internal/base/protocol/cluster"
)

func TestEntriesThatAreSetAsideOutlastAPowerCutWholeOrNotAtAll(t *testing.T) {
	record := []byte("\x02\x00\x00\x00\x00\x00\x00\x00\x07\x00\x00\x00\x00\x00\x00\x00\x03\x00\x00\x00abc")
	record = binary.LittleEndian.AppendUint32(record, crc32.ChecksumIEEE(record))
	for _, failure := range []error{nil, errors.New("the log is closed")} {
		disk := vfs.NewCrashableMem()
		stores := &realStores{Real: Real{FS: disk, AsideDir: "/aside"}}
		err := stores.SetAside(0, "file", func(yield func(cluster.Entry, error) bool) {
			e := cluster.Entry{Position: cluster.Position{Epoch: 2, Seq: 7}, Payload: []byte("abc")}
			_ = yield(e, nil) && yield(e, failure)
		})
		if !errors.Is(err, failure) {
			t.Fatalf("got the error %v, want %v", err, failure)
		}
		if failure != nil {
			if names, err := disk.List("/aside"); len(names) > 0 || err != nil {
				t.Errorf("a failure leaves %v (%v)", names, err)
			}
			continue
		}
		if data, err := durable.ReadFile(disk.CrashClone(vfs.CrashCloneCfg{}), "/aside/file"); !slices.Equal(data, slices.Repeat(record, 2)) {
			t.Errorf("the file has %q (%v)", data, err)
		}
	}
}
