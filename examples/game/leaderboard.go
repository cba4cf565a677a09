package game

import (
	"context"
	"fmt"

	"example.com/catena"
)

// rankKey sorts by the score, which may not be negative.
func rankKey(score int64, name string) string { return fmt.Sprintf("rank/%019d/%s", score, name) }

// Score keeps a player's best.
func (g Game) Score(ctx context.Context, board, name string, score int64) error {
	_, err := g.Update(ctx, board, func(run *catena.Run) error {
		best, err := run.Get("best/" + name)
		if err == nil && (score > best.Counter || score == 0 && !best.Exists()) {
			run.Delete(rankKey(best.Counter, name))
			run.Put(rankKey(score, name), []byte(name))
			run.SetCounter("best/"+name, score)
		}
		return err
	})
	return err
}

// Top returns the best players, the first first.
func (g Game) Top(ctx context.Context, board string, count int) (names []string, _ error) {
	s, err := g.Read(ctx, catena.NewQuery(board).ScanReverse(catena.Prefix("rank/"), count))
	if err != nil {
		return nil, err
	}
	for _, item := range s.Pages[0].Items {
		names = append(names, string(item.Bytes))
	}
	return names, nil
}

// Rank returns the place of a score, or most+1 if at least that many are better.
func (g Game) Rank(ctx context.Context, board string, score int64, most int) (int, error) {
	better := catena.Range{Start: catena.Prefix(rankKey(score, "")).End, End: catena.Prefix("rank/").End}
	count, err := g.CountUpTo(ctx, board, better, most)
	if err != nil {
		return 0, err
	}
	return count + 1, nil
}
