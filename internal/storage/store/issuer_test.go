package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/record"
)

func TestVersionsJumpOnceInAnEra(t *testing.T) {
	replicas := openReplicas(t, newEnv(t, vfs.NewMem(), 64<<20), "head", "follower")
	head, follower := replicas[0], replicas[1]
	head.write(put("kept", []byte("x")))
	head.clock.Issuer.Era = 2
	if o := head.write(add("gold", -1)); o.Status != wire.Refused {
		t.Fatalf("the era's first request ends as %+v", o)
	}
	first := head.write(add("gold", 1)).Version
	if first <= 2*cluster.VersionGap || first >= 3*cluster.VersionGap {
		t.Fatalf("era 2 starts at version %d", first)
	}
	follower.catchUp(head.log)
	if head.checksum() != follower.checksum() {
		t.Error("the replicas differ")
	}
	follower.clock = head.clock
	for _, r := range replicas {
		r.chill()
		if next := r.write(add("gold", 1)).Version; next != first+1 || r.get("kept").Version != 1 {
			t.Errorf("version %d follows %d, and an older key has %d", next, first, r.get("kept").Version)
		}
	}
}

func TestAnEraIsEnteredAgainIfItsEntryDidNotCommit(t *testing.T) {
	r := openReplica(t, newEnv(t, vfs.NewMem(), 64<<20), "shard")
	r.write(add("gold", 1))
	r.clock.Issuer.Era = 1
	r.execute([]Call{{Request: commitAt(r.clock.Wall, 99, add("gold", 1)).Append(nil)}}, func(*Call, []byte) {})
	r.DropUncommitted()
	if version := r.write(add("gold", 1)).Version; version <= cluster.VersionGap {
		t.Errorf("era 1 starts at version %d", version)
	}
}

// A forced recovery can bring back what a failed head never committed, in place of what its successors did.
func TestHeadsOfDifferentEpochsIssueDifferentVersions(t *testing.T) {
	replicas := openReplicas(t, newEnv(t, vfs.NewMem(), 64<<20), "first", "second", "third")
	first := replicas[0]
	first.clock.Issuer.Epoch = 1
	if version := first.write(add("gold", 1)).Version; version != 1 {
		t.Errorf("a new shard starts at version %d", version)
	}
	shared, highest := first.log, wire.Version(0)
	for i, r := range replicas {
		r.catchUp(shared)
		r.clock.Issuer.Epoch = cluster.Epoch(i + 1)
		version := r.write(add("gold", 1)).Version
		r.chill()
		if next := r.write(add("gold", 1)).Version; version <= highest || next != version+1 {
			t.Errorf("epoch %d issues %d and %d, after %d", i+1, version, next, highest)
		}
		highest = version + 1<<20
	}
}

func TestAnIdleShardTakesARestoreInAnyEra(t *testing.T) {
	r := openReplica(t, newEnv(t, vfs.NewMem(), 64<<20), "shard")
	r.clock.Issuer.Era = 1
	if payload, _ := r.execute(nil, nil); payload != nil {
		t.Fatal("a tick is logged")
	}
	r.commitRecords(&record.BeginRestore{Backup: "b", Version: 1 << 55}, &record.FinishRestore{Backup: "b"})
	first := r.write(add("gold", 1)).Version
	r.chill()
	if next := r.write(add("gold", 1)).Version; first <= 1<<55 || next != first+1 || r.Origin().Stage != record.Restored {
		t.Errorf("the versions are %d and %d, and the origin is %+v", first, next, r.Origin())
	}
}
