package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/backup/control"
	"example.com/catena/internal/backup/format"
	"example.com/catena/internal/backup/take"
	"example.com/catena/internal/backup/target"
	"example.com/catena/internal/base/text/bytesize"
)

// targetFlags are embedded in backup and restore.
type targetFlags struct {
	Target        string `arg:"" path:"or-store" help:"The backup's folder, or s3://BUCKET/PREFIX."`
	transferFlags `embed:""`
}

type transferFlags struct {
	Parallel int `default:"8" placeholder:"N" help:"How many of the backup's shards to work on at once: in all for a folder, and on each node for a store."`

	target.StoreFlags `embed:""`
	clusterFlags      `embed:""`
}

// options has no target.
func (f *transferFlags) options(console *Console) (o format.Options, _ error) {
	if f.Parallel < 1 {
		return o, usage(fmt.Errorf("--parallel is %d; it must be at least 1", f.Parallel))
	}
	return format.Options{Parallel: f.Parallel, Patience: f.Timeout, Progress: console.Err}, nil
}

func (f *targetFlags) options(console *Console) (format.Options, error) {
	return f.optionsFor(f.Target, console)
}

// optionsFor does no I/O.
func (f *transferFlags) optionsFor(place string, console *Console) (o format.Options, err error) {
	if o, err = f.options(console); err != nil {
		return o, err
	}
	if o.Target, err = f.Open(place); err != nil {
		return o, usage(err)
	}
	return o, nil
}

// reportBackup tells of the backup that work returns.
func reportBackup(console *Console, verb string, work func() (*format.Manifest, error)) error {
	began := time.Now()
	m, err := work()
	if err != nil {
		return err
	}
	counts, size := m.Total()
	console.confirm("%s %d keys and %d request IDs as of %s (%s) in %v", verb, counts.Keys, counts.IDs,
		m.Taken.Format(time.RFC3339), humanize.IBytes(uint64(size)), time.Since(began).Round(time.Millisecond))
	return nil
}

// reportTime tells of the time in an archive that work returns.
func reportTime(console *Console, verb string, work func() (string, error)) error {
	began := time.Now()
	at, err := work()
	if err == nil {
		console.confirm("%s as of %s in %v", verb, at, time.Since(began).Round(time.Millisecond))
	}
	return err
}

// withHeads runs use with a way to the cluster's heads.
func (f *clusterFlags) withHeads(ctx context.Context, use func(*control.Cluster) error) error {
	return f.withAdmin(func(operator *admin.Client) error {
		heads, err := control.Connect(ctx, &f.Network, operator, f.Timeout)
		if err != nil {
			return err
		}
		return use(heads)
	})
}

type backupCommand struct {
	Rate backupRate `env:"-" placeholder:"SIZE" help:"Read at most this much from the cluster each second, such as 200MiB (default: no limit)."`

	Follow    bool          `env:"-" help:"Go on archiving every change until interrupted, so that any time can be restored. This needs the change feed."`
	FullEvery time.Duration `env:"-" placeholder:"24h" help:"With --follow, the time between two full backups."`
	Keep      time.Duration `env:"-" placeholder:"DURATION" help:"With --follow, delete what no time this far back needs (default: keep all)."`

	targetFlags `embed:""`
}

// backupRate is a size. A small one with no unit was meant in some other unit than bytes.
type backupRate bytesize.Size

func (r *backupRate) UnmarshalText(text []byte) error {
	if n, err := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64); err == nil && n > 0 && n < int64(10*bytesize.KiB) {
		return fmt.Errorf("that is %d bytes a second; give it a unit, like 200MiB", n)
	}
	return (*bytesize.Size)(r).UnmarshalText(text)
}

// defaultFullEvery bounds the changes that a restore has to replay.
const defaultFullEvery = 24 * time.Hour

func (c *backupCommand) Run(ctx context.Context, console *Console) error {
	o, err := c.options(console)
	if o.Rate = int64(c.Rate); err != nil {
		return err
	} else if !c.Follow && (c.FullEvery != 0 || c.Keep != 0) {
		return usage(errors.New("--full-every and --keep need --follow"))
	} else if c.FullEvery < 0 || c.Keep < 0 {
		return usage(errors.New("--full-every and --keep cannot be negative"))
	}
	return c.withHeads(ctx, func(heads *control.Cluster) error {
		if !c.Follow {
			return reportBackup(console, "backed up", func() (*format.Manifest, error) { return take.Backup(ctx, heads, o) })
		}
		through, err := take.Follow(ctx, heads, o, take.Retention{FullEvery: cmp.Or(c.FullEvery, defaultFullEvery), Keep: c.Keep})
		if err == nil {
			console.confirm("archived all up to %s", through)
		}
		return err
	})
}
