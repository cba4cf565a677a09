package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/record"
)

func sampleRequests() (encoded [][]byte) {
	w := newWorkload(3)
	w.largeOneIn = 1 << 30
	for range 10 {
		encoded = append(encoded, w.write(model{}, startClock.Wall).Append(nil), w.read(model{}).Append(nil))
	}
	return encoded
}

// FuzzRequest checks that any bytes get one well-formed reply, and an entry that can be applied and flushed.
func FuzzRequest(f *testing.F) {
	for _, request := range sampleRequests() {
		f.Add(request)
	}
	f.Fuzz(func(t *testing.T, request []byte) {
		if len(request) == 0 {
			return
		}
		withReplica(t, vfs.NewMem(), "s", func(r *replica) {
			replies := 0
			r.executeAll([]Call{{Request: request}}, func(_ *Call, reply []byte) {
				d := wire.NewDecoder(reply)
				new(wire.Outcome).Decode(&d)
				check(t, d.Err())
				replies++
			})
			if r.flush(); replies != 1 || r.Damaged() {
				t.Fatalf("%d replies, and damaged is %v", replies, r.Damaged())
			}
		})
	})
}

// FuzzEntry checks that a payload is either refused as damage, or can be flushed and read back.
func FuzzEntry(f *testing.F) {
	source := openReplica(f, newEnv(f, vfs.NewMem(), 8<<20), "s")
	for i, request := range sampleRequests() {
		source.clock.Level, source.clock.Issuer.Epoch = release.Level(i/10), cluster.Epoch(i/3)
		source.pass(startClock.Window / 4)
		source.write(add("n", 1), put("a", []byte("b")), wire.Op{Code: wire.OpDeletePrefix, Key: []byte("c")})
		source.executeAll([]Call{{Request: request}}, func(*Call, []byte) {})
	}
	source.clock.Level = release.Highest
	source.commitRecords(sampleRecords()...)
	for _, e := range source.log {
		f.Add(e.Payload)
	}
	f.Add(checksumPayload)
	f.Add([]byte{record.TaggedFormat + 1})
	f.Fuzz(func(t *testing.T, payload []byte) {
		withReplica(t, vfs.NewMem(), "s", func(r *replica) {
			if applied := r.Apply(cluster.Entry{Position: cluster.Position{Epoch: 1, Seq: 1}, Payload: payload}); applied == r.Damaged() {
				t.Fatalf("applied and damaged are both %v", applied)
			} else if applied {
				if r.checksum(); r.Damaged() {
					t.Fatal("the entry was applied, but cannot be read back")
				}
			}
		})
	})
}
