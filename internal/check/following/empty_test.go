package following

import (
	"testing"
	"time"

	"example.com/catena"
	"example.com/catena/internal/check/testcluster"
)

func TestAnEmptyBatchHasEveryEarlierCommit(t *testing.T) {
	s := start(t, testcluster.Options{})
	s.run("feed", "--keep", "1h")
	realms := testcluster.PartitionsByShard("realm-", 4)
	feed := s.open(catena.FromNow(), &catena.FeedOptions{KeyPrefix: "wanted", FetchBytes: 4 << 10})
	for !feed.CaughtUp() {
		must(feed.Next(s.ctx))
	}
	// Without the unwanted writes, polls that are under way get their empty answers before the commit.
	for _, unwanted := range []int{0, 200, 0} {
		for range unwanted {
			s.commit(catena.NewTxn(realms[0]).Put("other", make([]byte, 2000)))
		}
		time.Sleep(1200 * time.Millisecond)
		s.commit(catena.NewTxn(realms[0]).Add("wanted", 1))
		if got := must(feed.Next(s.ctx)); len(got) != 1 {
			t.Fatalf("behind %d other writes, the batch has %d transactions", unwanted, len(got))
		}
	}
}
