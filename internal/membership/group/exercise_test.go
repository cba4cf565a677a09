package group

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestAHungDiskShowsInAnIdleGroup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := startWorld(t, 3)
		leader, followers := w.roles()
		time.Sleep(time.Second)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go func() { _ = leader.running().ExerciseDisks(ctx) }()
		defer followers[0].stall()()
		time.Sleep(2 * exerciseEvery)
		if hung, sound := followers[0].running().answer(), followers[1].running().answer(); hung.Waiting == "" || sound.Waiting != "" {
			t.Errorf("the hung member waits for %q, and the sound one for %q", hung.Waiting, sound.Waiting)
		}
	})
}
