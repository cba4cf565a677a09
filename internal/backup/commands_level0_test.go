package backup

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/release"
	"example.com/catena/internal/replication/replica"
	"example.com/catena/internal/storage/store"
)

func TestACommandWithoutLevelsGetsNoCutOfLevel2(t *testing.T) {
	s := &server{Node: Node{
		Replicas: &replica.Set{Options: replica.Options{ClockDoubt: func(time.Time) time.Duration { return 0 }}},
		Newest:   func() *cluster.Map { return new(cluster.Map) },
		Levels:   func() release.Levels { return release.At(release.Level2) },
	}}
	_, err := s.sendPart(new(http.Request), new(stream), store.Outline{}, new(replica.Pause))
	if !strings.Contains(fmt.Sprint(err), "too old to copy a cluster of level 2") {
		t.Errorf("the cut gave %v", err)
	}
	succeed(t, checkNamesLevel(new(http.Request), release.Level1))
}
