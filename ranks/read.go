package ranks

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"example.com/catena"
)

const (
	// MaxEntries is the most that Top returns, and that Around returns on each side.
	MaxEntries = 1000
	// mostReads ends a call of Around for a player whose score changes between any two reads.
	mostReads = 100
)

// ErrNotOnBoard says that a player has no score.
var ErrNotOnBoard = errors.New("ranks: the player is not on the board")

// Entry is a player's place.
type Entry struct {
	Player      string
	Score, Rank int64
}

// Rank returns the rank that a score has or would have. It takes one read.
func (b Board) Rank(ctx context.Context, c *catena.Client, score int64) (int64, error) {
	q := catena.NewQuery(b.Partition)
	ranksIn := b.askRanks(q, []int64{score})
	s, err := c.Read(ctx, q)
	if err != nil {
		return 0, err
	}
	return ranksIn(s.Values)[score], nil
}

// Top returns the best n players at one moment, the first first, and equals by name. It takes one read.
func (b Board) Top(ctx context.Context, c *catena.Client, n int) ([]Entry, error) {
	if n < 1 || n > MaxEntries {
		return nil, invalid(fmt.Sprintf("the number of players must be from 1 to %d", MaxEntries))
	}
	s, err := c.Read(ctx, catena.NewQuery(b.Partition).Scan(catena.Prefix(b.orderPrefix()), n))
	if err != nil {
		return nil, err
	}
	top, err := b.entriesAt(s.Pages[0].Items)
	if len(top) > 0 {
		rank(top, true, map[int64]int64{top[0].Score: 1})
	}
	return top, err
}

// Around returns a player and up to n on each side at one moment, in the order of Top, and the player's index among them.
// It takes two reads, three if the first of them has equals further up, and one more if the player's score changes meanwhile.
func (b Board) Around(ctx context.Context, c *catena.Client, player string, n int) (_ []Entry, own int, _ error) {
	if player == "" || n < 0 || n > MaxEntries {
		return nil, 0, invalid(fmt.Sprintf("it takes a player's name, and from 0 to %d neighbours", MaxEntries))
	}
	v, err := c.Get(ctx, b.Partition, b.scoreKey(player))
	if err != nil {
		return nil, 0, err
	}
	// Each read asks for what the one before has shown to be needed, and only the last makes the answer.
	var lacking []int64
	for range mostReads {
		if !v.Exists() {
			return nil, 0, ErrNotOnBoard
		}
		score, all := v.Counter, catena.Prefix(b.orderPrefix())
		key := b.orderKey(score, player)
		// One more above tells whether the first has equals there.
		q := catena.NewQuery(b.Partition).Get(b.scoreKey(player)).
			ScanReverse(catena.Range{Start: all.Start, End: key}, n+1).Scan(catena.Range{Start: key, End: all.End}, n+1)
		ranksIn := b.askRanks(q, append(lacking, score))
		s, err := c.Read(ctx, q)
		if err != nil {
			return nil, 0, err
		}
		if v = s.Values[0]; !v.Exists() || v.Counter != score {
			continue
		}
		above := s.Pages[0].Items
		slices.Reverse(above)
		entries, err := b.entriesAt(slices.Concat(above, s.Pages[1].Items))
		if err != nil {
			return nil, 0, err
		}
		firstOfEquals := true
		if len(above) > n {
			firstOfEquals, entries = len(entries) == 1 || entries[0].Score != entries[1].Score, entries[1:]
		}
		if lacking = rank(entries, firstOfEquals, ranksIn(s.Values[1:])); len(lacking) == 0 {
			return entries, min(len(above), n), nil
		}
	}
	return nil, 0, &catena.Error{Outcome: catena.Conflict, Op: -1, Message: fmt.Sprintf("ranks: the place of %q has changed between each two of %d reads", player, mostReads)}
}

// askRanks adds gets to a query, and returns what makes the scores' ranks from their results.
func (b Board) askRanks(q *catena.Query, scores []int64) func([]catena.Value) map[int64]int64 {
	prefix, sizes := b.counterPrefix(), make([]int, len(scores))
	for i, score := range scores {
		for _, counter := range countersAbove(score) {
			q.Get(prefix + counter)
			sizes[i]++
		}
	}
	return func(values []catena.Value) map[int64]int64 {
		ranks := map[int64]int64{}
		for i, score := range scores {
			ranks[score] = 1
			for _, v := range values[:sizes[i]] {
				ranks[score] += v.Counter
			}
			values = values[sizes[i]:]
		}
		return ranks
	}
}

func (b Board) entriesAt(items []catena.Item) (entries []Entry, _ error) {
	for _, item := range items {
		entry, err := b.entryAt(item.Key)
		if err != nil {
			return nil, err
		}
		entries = append(entries, entry)
	}
	return entries, nil
}

// rank fills in the ranks of consecutive entries from those of some scores, or returns the scores that it needs for that.
// The first of equals has its place in the order as its rank, so one such rank gives those of all other firsts.
func rank(entries []Entry, firstOfEquals bool, known map[int64]int64) (needed []int64) {
	isFirst := func(i int) bool { return i == 0 && firstOfEquals || i > 0 && entries[i-1].Score != entries[i].Score }
	var firstPlace int64
	for i, e := range entries {
		if r, ok := known[e.Score]; ok && isFirst(i) {
			firstPlace = r - int64(i)
		}
	}
	complete := true
	for i := range entries {
		switch e := &entries[i]; {
		case isFirst(i):
			e.Rank, complete = firstPlace+int64(i), complete && firstPlace > 0
			if len(needed) < 2 {
				needed = append(needed, e.Score)
			}
		case i > 0:
			e.Rank = entries[i-1].Rank
		default:
			e.Rank, complete = known[e.Score]
			needed = append(needed, e.Score)
		}
	}
	if complete {
		return nil
	}
	return needed
}
