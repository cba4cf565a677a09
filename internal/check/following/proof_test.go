package following

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/catena"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/check/testsize"
	"example.com/catena/internal/cli/launch"
)

// cutOff leaves a process alone with the clients, until the test ends.
func (s *site) cutOff(lone *testcluster.Process) {
	for _, p := range slices.DeleteFunc(s.All(), func(p *testcluster.Process) bool { return p == lone }) {
		p.Pause()
		s.t.Cleanup(p.Resume)
	}
}

// openHasty returns a feed from now on that soon reports a silent shard.
func (s *site) openHasty(options *catena.FeedOptions) (feed *catena.Feed) {
	client := must(catena.NewClient(s.Address(), &catena.Options{Timeout: time.Second}))
	s.t.Cleanup(client.Close)
	s.eventually("the feed opens", func() bool {
		feed, _ = client.Changes(s.ctx, catena.FromNow(), options)
		return feed != nil
	})
	s.t.Cleanup(feed.Close)
	return feed
}

func TestAHeadThatIsCutOffDoesNotSayThatNothingIsNew(t *testing.T) {
	s := start(t, testcluster.Options{Settings: launch.Settings{Nodes: 3, Shards: 1}, MemberFlags: testcluster.PatientService})
	s.run("feed", "--keep", "1h")
	feed := s.openHasty(nil)
	s.cutOff(must(s.Chain(s.ctx, 0))[0])
	// A signal takes a moment, in which the chain may still confirm a poll.
	_, _ = feed.Next(s.ctx)
	if _, err := feed.Next(s.ctx); !errors.Is(err, catena.ErrRetryable) {
		t.Errorf("the consumer gets an empty batch, and the error %v", err)
	}
}

func TestAHeadThatIsCutOffDoesNotTellTheArchiverThatItHasAll(t *testing.T) {
	testsize.Long(t)
	s := start(t, testcluster.Options{Settings: launch.Settings{Nodes: 3, Shards: 1}, MemberFlags: testcluster.PatientService})
	s.run("feed", "--keep", "1h")
	s.commit(catena.NewTxn("realm").Add("gold", 1))
	ctx, interrupt := context.WithCancel(s.ctx)
	var archiver sync.WaitGroup
	defer archiver.Wait()
	defer interrupt()
	dir := t.TempDir()
	archiver.Go(func() {
		if code, out := runAlone(ctx, "backup", dir, "--follow", "--cluster", s.Address(), "--timeout", "8s"); code == 0 {
			t.Errorf("the archiver succeeds: %s", out)
		} else if !strings.Contains(out, "does not serve its feed") {
			// It would fail in any case, since such a head cannot commit a later time.
			t.Errorf("the head has served the archiver without its chain: %s", out)
		}
	})
	count := func(pattern string) int { return len(must(filepath.Glob(filepath.Join(dir, pattern)))) }
	s.eventually("the archive has a full backup", func() bool { return count("full/*/manifest*") > 0 })
	entries := count("index/*/*")
	s.eventually("the archive goes on", func() bool { return count("index/*/*") > entries+1 })
	s.cutOff(must(s.Chain(s.ctx, 0))[0])
}

func TestAConsumerWaitsForTheGuestsPartsAsAReadDoes(t *testing.T) {
	s := start(t, testcluster.Options{Settings: launch.Settings{Nodes: 2, Shards: 2, Replicas: 1, MinCopies: 1}, MemberFlags: testcluster.PatientService})
	s.run("feed", "--keep", "1h")
	realms, home := testcluster.PartitionsByShard("realm-", 2), must(s.Chain(s.ctx, 0))[0]
	feed := s.openHasty(&catena.FeedOptions{Partition: realms[1]})
	ctx, stop := context.WithCancel(s.ctx)
	var payers sync.WaitGroup
	defer payers.Wait()
	defer stop()
	for _, player := range someRealms(16) {
		payers.Go(func() {
			for ctx.Err() == nil {
				payment := catena.NewTxn(realms[0]).Add(player, -1)
				payment.In(realms[1]).Credit(player, 1)
				_, _ = s.client.Commit(ctx, payment)
			}
		})
	}
	s.eventually("a home that stops leaves a hold, which the guest's consumer reports", func() bool {
		s.commit(catena.NewTxn(realms[0]).Add("rounds", 1))
		home.Pause()
		defer home.Resume()
		for {
			if transactions, err := feed.Next(s.ctx); len(transactions) == 0 {
				return errors.Is(err, catena.ErrRetryable) && strings.Contains(err.Error(), "several partitions")
			}
		}
	})
}
