// Package ranks keeps a leaderboard in ordinary keys, in the caller's own commits.
//
// The highest score has rank 1, and equal scores share a rank: a player's rank is one more than the number of
// players with a higher score. The work of a call grows with the digits of the scores, and not with the number of players.
//
// A player has two keys: one with the score, and one that sorts by it. A tree of counters tells how many scores are higher.
// A change reads only the player's own score and credits the counters, so changes of different players never conflict.
package ranks

import (
	"context"
	"fmt"
	"math"
	"net/url"
	"strconv"

	"example.com/catena"
)

// Board names a leaderboard. Only its methods may change the keys under its Prefix.
type Board struct{ Partition, Name string }

// Prefix starts all the board's keys. To end a season, delete it.
func (b Board) Prefix() string { return "ranks/" + url.PathEscape(b.Name) + "/" }

func (b Board) scoreKey(player string) string { return b.Prefix() + "score/" + player }

func (b Board) orderPrefix() string { return b.Prefix() + "order/" }

func (b Board) counterPrefix() string { return b.Prefix() + "count/" }

// orderKey sorts the best first, and equals by name.
func (b Board) orderKey(score int64, player string) string {
	return fmt.Sprintf("%s%016x/%s", b.orderPrefix(), uint64(score)^math.MaxInt64, player)
}

func (b Board) entryAt(key string) (Entry, error) {
	const digits = 16
	if rest := key[len(b.orderPrefix()):]; len(rest) > digits {
		if n, err := strconv.ParseUint(rest[:digits], 16, 64); err == nil {
			return Entry{Player: rest[digits+1:], Score: int64(n ^ math.MaxInt64)}, nil
		}
	}
	return Entry{}, fmt.Errorf("ranks: the key %q is not the board's own", key)
}

func invalid(message string) error {
	return &catena.Error{Outcome: catena.Invalid, Reason: catena.ReasonBadRequest, Op: -1, Message: "ranks: " + message}
}

// Score returns a player's score as a run sees it. The run may have any partition as its home.
func (b Board) Score(run *catena.Run, player string) (score int64, onBoard bool, _ error) {
	if player == "" {
		return 0, false, invalid("the player's name is empty")
	}
	v, err := run.In(b.Partition).Get(b.scoreKey(player))
	return v.Counter, v.Exists(), err
}

// Set gives a player a score when the run commits. It takes about 25 of the run's operations for scores in the millions, and 142 at most.
func (b Board) Set(run *catena.Run, player string, score int64) error {
	old, onBoard, err := b.Score(run, player)
	if err != nil || onBoard && old == score {
		return err
	}
	run = run.In(b.Partition)
	var left []string
	if onBoard {
		run.Delete(b.orderKey(old, player))
		left = countersOf(old)
	}
	run.SetCounter(b.scoreKey(player), score)
	run.Put(b.orderKey(score, player), nil)
	b.recount(run, left, countersOf(score))
	return nil
}

// Remove takes a player off the board when the run commits.
func (b Board) Remove(run *catena.Run, player string) error {
	old, onBoard, err := b.Score(run, player)
	if err != nil || !onBoard {
		return err
	}
	run = run.In(b.Partition)
	run.Delete(b.scoreKey(player))
	run.Delete(b.orderKey(old, player))
	b.recount(run, countersOf(old), nil)
	return nil
}

func (b Board) recount(run *catena.Run, left, entered []string) {
	for len(left) > 0 && len(entered) > 0 && left[0] == entered[0] {
		left, entered = left[1:], entered[1:]
	}
	prefix := b.counterPrefix()
	for _, counter := range left {
		run.Credit(prefix+counter, -1)
	}
	for _, counter := range entered {
		run.Credit(prefix+counter, 1)
	}
}

// Tidy deletes the counters of scores that nobody has any more, while the board is in use.
// They only take space: at most a few keys for each score that any player has ever had.
func (b Board) Tidy(ctx context.Context, c *catena.Client) error {
	const batch = 256
	var unused []string
	for item, err := range c.Browse(ctx, b.Partition, catena.Prefix(b.counterPrefix())) {
		if err != nil {
			return err
		}
		if item.Counter == 0 {
			unused = append(unused, item.Key)
		}
		if len(unused) == batch {
			if err := b.deleteUnused(ctx, c, unused); err != nil {
				return err
			}
			unused = unused[:0]
		}
	}
	return b.deleteUnused(ctx, c, unused)
}

// deleteUnused leaves out each counter that has come into use again. A later run does not read it, since it may be a busy one.
func (b Board) deleteUnused(ctx context.Context, c *catena.Client, counters []string) error {
	_, err := c.Update(ctx, b.Partition, func(run *catena.Run) error {
		values, err := run.GetMany(counters...)
		var unused []string
		for i, v := range values {
			if v.Counter == 0 {
				unused = append(unused, counters[i])
				run.Delete(counters[i])
			}
		}
		if err == nil {
			counters = unused
		}
		return err
	})
	return err
}
