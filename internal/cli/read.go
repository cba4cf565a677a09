package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"strconv"

	"example.com/catena"
	"example.com/catena/internal/base/text/shell"
	"example.com/catena/internal/gateway"
)

type getCommand struct {
	keyArgs `embed:""`
	Raw     bool `env:"-" xor:"form" help:"Print exactly the value's bytes, with no newline after them."`
	JSON    bool `env:"-" xor:"form" name:"json" help:"Print a JSON object, which has the version and any deadline too."`

	clusterFlags `embed:""`
}

func (c *getCommand) Run(ctx context.Context, console *Console) error {
	return c.withClient(func(client *catena.Client) error {
		value, err := client.Get(ctx, c.Partition, c.Key)
		if err != nil {
			return err
		}
		if !value.Exists() {
			return codedError{fmt.Errorf("the partition %q has no key %q", c.Partition, c.Key), exitMissing}
		}
		if c.JSON {
			return printItem(console.Out, catena.Item{Key: c.Key, Value: value})
		}
		text := bare(value)
		if !c.Raw {
			text += "\n"
		}
		_, err = fmt.Fprint(console.Out, text)
		return err
	})
}

func bare(v catena.Value) string {
	if v.Kind == catena.Counter {
		return strconv.FormatInt(v.Counter, 10)
	}
	return string(v.Bytes)
}

type scanCommand struct {
	Partition  string `arg:"" help:"The partition."`
	Prefix     string `arg:"" optional:"" help:"Only keys that start with this."`
	Start      string `env:"-" placeholder:"KEY" help:"Only keys from this one on."`
	End        string `env:"-" placeholder:"KEY" help:"Only keys before this one."`
	Limit      uint   `env:"-" xor:"limit" placeholder:"N" help:"At most this many keys (default: all)."`
	Reverse    bool   `env:"-" help:"Go from the last key down."`
	Count      bool   `env:"-" xor:"limit" help:"Print only the number of keys."`
	Consistent bool   `env:"-" default:"true" negatable:"" help:"Show the keys as they were at one moment, which is the default. Otherwise only each 1,000 keys are, so a trade can show in part."`
	JSON       bool   `env:"-" name:"json" help:"Print one JSON object for each key."`

	clusterFlags `embed:""`
}

// errEnough ends a scan after the last key that is wanted.
var errEnough = errors.New("enough")

func (c *scanCommand) Run(ctx context.Context, console *Console) error {
	if c.Count {
		return c.withClient(func(client *catena.Client) error {
			count, err := client.Count(ctx, c.Partition, c.keys())
			if err == nil {
				_, err = fmt.Fprintln(console.Out, count)
			}
			return err
		})
	}
	out := bufio.NewWriter(console.Out)
	var printed uint
	show := func(item catena.Item) error {
		if err := c.print(out, item); err != nil {
			return err
		}
		if printed++; printed == c.Limit {
			return errEnough
		}
		return nil
	}
	err := c.withClient(func(client *catena.Client) error { return c.scan(ctx, client, show) })
	if err == errEnough {
		err = nil
	}
	return errors.Join(err, out.Flush())
}

func (c *scanCommand) keys() catena.Range {
	return gateway.ScanRange(c.Prefix, catena.Range{Start: c.Start, End: c.End})
}

func (c *scanCommand) scan(ctx context.Context, client *catena.Client, show func(catena.Item) error) error {
	byPages, atOnce := client.Browse, (*catena.Run).Scan
	if c.Reverse {
		byPages, atOnce = client.BrowseReverse, (*catena.Run).ScanReverse
	}
	if !c.Consistent {
		for item, err := range byPages(ctx, c.Partition, c.keys()) {
			if err == nil {
				err = show(item)
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
	var items []catena.Item
	_, err := client.Update(ctx, c.Partition, func(run *catena.Run) (err error) {
		items, err = atOnce(run, c.keys(), int(min(c.Limit, math.MaxInt)))
		return err
	})
	if errors.Is(err, context.DeadlineExceeded) {
		return fmt.Errorf("%w\nIf the range is too large or too busy for one snapshot, narrow it, raise --timeout, or use `catena export` or --no-consistent", err)
	}
	for i := 0; i < len(items) && err == nil; i++ {
		err = show(items[i])
	}
	return err
}

func (c *scanCommand) print(out *bufio.Writer, item catena.Item) error {
	if !c.JSON {
		_, err := fmt.Fprintf(out, "%s\t%s\n", shell.Printable(item.Key), shell.Printable(bare(item.Value)))
		return err
	}
	return printItem(out, item)
}

func printItem(out io.Writer, item catena.Item) error {
	line, err := gateway.Marshal(gateway.Item(item))
	if err == nil {
		_, err = out.Write(line)
	}
	return err
}
