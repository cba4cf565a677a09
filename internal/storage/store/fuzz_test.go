package store

import (
	"reflect"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/release"
	"example.com/catena/internal/base/wire"
	"example.com/catena/internal/storage/store/ids"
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
	f.Add([]byte{taggedFormat + 1})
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

// FuzzStored checks that what the decoders of the database's values accept survives a round trip.
func FuzzStored(f *testing.F) {
	for _, level := range []release.Level{release.Level0, release.Level1} {
		origin := Origin{Stage: Restoring, Backup: "b", Loaded: map[cluster.ShardID]uint64{3: 4}, Frozen: true, Switches: 5}
		f.Add((&meta{level: level, shard: 1, version: 2}).append(nil))
		f.Add((&meta{level: level, time: 6, issuer: cluster.Issuer{Era: 7, Epoch: 8}, origin: origin}).append(nil))
	}
	f.Add((&wire.Value{Kind: wire.Counter, Version: 1, Counter: -1}).Append(nil))
	f.Add((&ids.Record{Partition: []byte("p"), ID: make([]byte, 16), Verdict: []byte("verdict")}).Append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		var m, again meta
		if m.decode(b) == nil {
			if check(t, again.decode(m.append(nil))); !reflect.DeepEqual(m, again) {
				t.Fatalf("%+v became %+v", m, again)
			}
		}
		var v wire.Value
		if decodeValue(b, &v) == nil {
			check(t, decodeValue(v.Append(nil), &v))
		}
		if verdict, _ := ids.Search(b, []byte("p"), make([]byte, 16)); len(verdict) >= max(len(b), 1) {
			t.Fatal("a verdict is as long as its record")
		}
	})
}
