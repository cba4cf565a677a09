package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena"
	"example.com/catena/internal/base/cpu/cores"
	"example.com/catena/internal/base/files/durable"
	"example.com/catena/internal/base/parallel"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/dispatch/consume"
	"example.com/catena/internal/gateway"
)

type changesCommand struct {
	Partition  *string  `arg:"" optional:"" help:"The only partition (default: all that you may read)."`
	Prefix     string   `env:"-" help:"Only the transactions that change a key with this prefix."`
	Partitions []string `env:"-" sep:"none" placeholder:"PREFIX" help:"Only the partitions whose names have this prefix. It may be repeated."`
	Share      *string  `env:"-" placeholder:"I/N" help:"Only the partitions of consumer I of N, counted from 0."`
	Since      *string  `env:"-" xor:"start" placeholder:"TIME" help:"Start so long ago, such as 20m or 0s, or at a time such as 2027-01-08T10:00:00Z (default: at the oldest change that is kept)."`
	Snapshot   bool     `env:"-" xor:"start" help:"Start with every key that exists."`
	CursorFile *string  `env:"-" placeholder:"FILE" help:"Go on from the cursor in this file if it exists, whatever the start, and keep it up to date."`
	Follow     bool     `env:"-" short:"f" help:"Go on printing until interrupted."`

	clusterFlags `embed:""`
}

// saveCursorEvery bounds the syncs of a cursor's file. What a killed command has printed since is printed again.
const saveCursorEvery = 200 * time.Millisecond

func (c *changesCommand) options() (*catena.FeedOptions, error) {
	o := &catena.FeedOptions{KeyPrefix: c.Prefix, PartitionPrefixes: c.Partitions}
	if c.Partition != nil {
		if o.Partition = *c.Partition; o.Partition == "" {
			return nil, errors.New("the partition is empty")
		}
	}
	if slices.Contains(c.Partitions, "") {
		return nil, errors.New("--partitions is empty")
	}
	if c.Share != nil {
		own, all, _ := strings.Cut(*c.Share, "/")
		var bad [2]error
		o.Share, bad[0] = strconv.Atoi(own)
		if o.Shares, bad[1] = strconv.Atoi(all); bad != [2]error{} || o.Shares < 1 {
			return nil, fmt.Errorf("--share %q is not like 0/4", *c.Share)
		}
	}
	return o, nil
}

func parseSince(text string) (time.Time, error) {
	if ago, err := parseDuration(text); err == nil && ago >= 0 {
		return time.Now().Add(-ago), nil
	}
	at, err := parseTime(text)
	if err != nil {
		return at, usage(fmt.Errorf("--since is not like 20m, and %w", err))
	}
	return at, nil
}

func (c *changesCommand) start() (from catena.Start, _ error) {
	switch {
	case c.Snapshot:
		from = catena.FromSnapshot()
	case c.Since == nil:
		from = catena.FromOldest()
	default:
		at, err := parseSince(*c.Since)
		if from = catena.FromTime(at); err != nil {
			return from, err
		}
	}
	if c.CursorFile == nil {
		return from, nil
	}
	if *c.CursorFile == "" {
		return from, usage(errors.New("--cursor-file is empty"))
	}
	saved, err := os.ReadFile(*c.CursorFile)
	if errors.Is(err, fs.ErrNotExist) {
		return from, nil
	}
	return catena.FromCursor(string(saved)), err
}

func (c *changesCommand) Run(ctx context.Context, console *Console) error {
	options, err := c.options()
	if err != nil {
		return usage(err)
	}
	from, err := c.start()
	if err != nil {
		return err
	}
	return c.withClient(func(client *catena.Client) error {
		feed, err := client.Changes(ctx, from, options)
		if err != nil {
			return err
		}
		defer feed.Close()
		return c.print(ctx, feed, console)
	})
}

// print saves a cursor only once all before it has been written.
func (c *changesCommand) print(ctx context.Context, feed *catena.Feed, console *Console) error {
	file := cursorFile{path: c.CursorFile}
	for {
		before := feed.Cursor()
		if !c.Follow && feed.CaughtUp() {
			return file.save(before)
		} else if err := file.saveIfDue(func() string { return before }); err != nil {
			return err
		}
		transactions, err := feed.Next(ctx)
		switch {
		case c.Follow && ctx.Err() != nil && err != nil:
			return file.save(feed.Cursor())
		case c.Follow && errors.Is(err, catena.ErrRetryable):
			console.note("catena: warning: %v", err)
		case err != nil:
			return errors.Join(err, file.save(feed.Cursor()))
		}
		pieces, err := inPieces(transactions)
		for i := 0; i < len(pieces) && err == nil; i++ {
			if _, err = console.Out.Write(pieces[i]); err == nil && i+1 < len(pieces) {
				err = file.saveIfDue(func() string { return cursorAmid(before, feed.Cursor(), transactions, (i+1)*linesInPiece) })
			}
		}
		if err != nil {
			return err
		}
	}
}

// cursorFile does nothing without a path.
type cursorFile struct {
	path    *string
	savedAt time.Time
}

func (f *cursorFile) saveIfDue(cursor func() string) error {
	if f.path == nil || time.Since(f.savedAt) < saveCursorEvery {
		return nil
	}
	return f.save(cursor())
}

func (f *cursorFile) save(cursor string) error {
	if f.path == nil {
		return nil
	}
	defer func() { f.savedAt = time.Now() }()
	return durable.ReplaceFile(vfs.Default, *f.path, []byte(cursor+"\n"))
}

// cursorAmid returns that after the first n transactions of a batch, which a slow reader may take minutes over.
func cursorAmid(before, after string, batch []catena.Transaction, n int) string {
	// The feed has given both.
	from, _ := consume.ParseCursor(before)
	to, _ := consume.ParseCursor(after)
	steps := make([]consume.Step, len(batch))
	for i := range batch {
		steps[i] = consume.Step{Hash: cluster.HashOf(batch[i].Partition), Version: wire.Version(batch[i].Version)}
	}
	return from.Amid(to, steps, n).String()
}

const linesInPiece = 64

func asLines(transactions []catena.Transaction) ([]byte, error) {
	pieces, err := inPieces(transactions)
	return bytes.Join(pieces, nil), err
}

// inPieces uses all cores, since writing JSON takes many times as long as reading the feed.
func inPieces(transactions []catena.Transaction) (pieces [][]byte, _ error) {
	groups := slices.Collect(slices.Chunk(transactions, linesInPiece))
	pieces = make([][]byte, len(groups))
	return pieces, parallel.Do(context.Background(), len(groups), cores.Count(), func(_ context.Context, i int) error {
		for j := range groups[i] {
			line, err := gateway.Marshal(gateway.Transaction(&groups[i][j]))
			if pieces[i] = append(pieces[i], line...); err != nil {
				return err
			}
		}
		return nil
	})
}
