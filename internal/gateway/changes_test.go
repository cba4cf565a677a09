package gateway

import (
	"testing"

	"example.com/catena/api"
	"example.com/catena/internal/base/changes"
	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/dispatch/consume"
)

func TestACursorOfOnePartitionIsNoWideConsumer(t *testing.T) {
	for hashes, want := range map[cluster.HashRange]bool{cluster.HashOf("realm").Alone(): true, cluster.AllHashes: false} {
		cursor := consume.Cursor{Cluster: "ours", Places: []changes.Place{{HashRange: hashes}}}
		if got := followsOne(&api.ChangesRequest{From: &api.ChangesRequest_Cursor{Cursor: cursor.String()}}); got != want {
			t.Errorf("a cursor of %v follows one partition: %v", hashes, got)
		}
	}
}
