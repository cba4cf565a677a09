package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena"
	"example.com/catena/internal/backup/control"
	"example.com/catena/internal/backup/jsonl"
	"example.com/catena/internal/backup/namedids"
	"example.com/catena/internal/backup/target"
	"example.com/catena/internal/base/files/durable"
	"example.com/catena/internal/base/protocol/release"
)

// onePartition refuses a --partition that is empty, as from an unset variable, rather than take it for all.
func onePartition(flag *string) (string, error) {
	switch {
	case flag == nil:
		return "", nil
	case *flag == "":
		return "", usage(errors.New("--partition is empty"))
	}
	return *flag, nil
}

type exportCommand struct {
	File      string  `arg:"" optional:"" default:"-" path:"or-stream" help:"A new file, which appears only when it is complete (default: standard output)."`
	Partition *string `env:"-" placeholder:"NAME" help:"Only this partition."`
	IDs       bool    `env:"-" name:"ids" default:"true" negatable:"" help:"Write the request IDs too. Without them, their writes can apply again after an import."`

	clusterFlags `embed:""`
}

func (c *exportCommand) Run(ctx context.Context, console *Console) error {
	partition, err := onePartition(c.Partition)
	if err != nil {
		return err
	}
	what := "keys"
	if c.IDs {
		what = "keys and IDs"
	}
	var keys int64
	export := func(out io.Writer, empty func() error) error {
		return c.withHeads(ctx, func(heads *control.Cluster) (err error) {
			keys, err = jsonl.Export(ctx, heads, out, jsonl.ExportOptions{Partition: partition, IDs: c.IDs, Bookended: c.File == "-", Empty: empty, Progress: console.Err})
			return err
		})
	}
	if c.File == "-" {
		err = export(console.Out, nil)
	} else {
		err = writeWhole(c.File, func(file *os.File) error {
			return export(file, func() error {
				_, err := file.Seek(0, io.SeekStart)
				return errors.Join(err, file.Truncate(0))
			})
		})
	}
	if err == nil {
		console.note("exported %d %s", keys, what)
	}
	return err
}

// writeWhole makes a new file, which has its name only once write has succeeded.
func writeWhole(path string, write func(*os.File) error) error {
	if err := requireAbsent(path); err != nil {
		return err
	}
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".partial-")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	if err = write(file); err == nil {
		err = file.Sync()
	}
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	if err := target.PlaceNew(file.Name(), path); err != nil {
		return cmp.Or(requireAbsent(path), err)
	}
	return durable.SyncDir(vfs.Default, filepath.Dir(path))
}

func requireAbsent(path string) error {
	if _, err := os.Lstat(path); err == nil {
		return fmt.Errorf("%s exists already", path)
	}
	return nil
}

type importCommand struct {
	File      string  `arg:"" optional:"" default:"-" path:"or-stream" help:"The file (default: standard input)."`
	Partition *string `env:"-" placeholder:"NAME" help:"Store the keys in this partition, instead of the one that the lines name."`
	// With Merge or plain keys, Overwrite also skips the comparison, which is a third of the time. It is off because an old export would then undo
	// half of each later trade. Turn it on for keys that nobody has changed since. See journal/import.md.
	Overwrite bool `env:"-" help:"Replace the values of keys that exist. Without it, a key with another value stops the import."`
	Merge     bool `env:"-" help:"Add an export to a cluster or partition that is in use, or has applied the same request IDs. An item or a payment can then exist twice."`

	clusterFlags `embed:""`
}

func (c *importCommand) Run(ctx context.Context, console *Console) error {
	into, err := onePartition(c.Partition)
	if err != nil {
		return err
	}
	return c.withClient(func(client *catena.Client) error {
		in, err := interruptible(ctx, 0, func() (*os.File, error) { return openRereadable(c.File, console.In) })
		if err != nil {
			return err
		}
		defer in.Close()
		keys, err := jsonl.Import(ctx, client, in, jsonl.ImportOptions{
			Into: into, Overwrite: c.Overwrite, Merge: c.Merge, Progress: console.Err,
			MayEditIDs: func(needs release.Level) error { return c.mayEditIDs(ctx, needs) },
			NewEditor:  func() *namedids.Editor { return c.newEditor(ctx) },
			WithHeads:  func(use func(*control.Cluster) error) error { return c.withHeads(ctx, use) },
		})
		if _, bad := errors.AsType[*jsonl.LineError](err); bad {
			return invalid(err)
		} else if jsonl.IsRefusal(err) {
			return codedError{err, exitRefused}
		} else if errors.Is(err, jsonl.ErrUnfinished) && errors.Is(err, catena.ErrRetryable) {
			// Nothing happened to the last commit, but others may have been applied.
			return codedError{err, exitUnknown}
		} else if err != nil {
			return err
		}
		console.confirm("imported %d keys", keys)
		return nil
	})
}

// openRereadable opens a file. Standard input or a pipe is first copied to a temporary one, which has no name.
func openRereadable(path string, in io.Reader) (*os.File, error) {
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		if _, err := file.Seek(0, io.SeekStart); err == nil {
			return file, nil
		}
		defer file.Close()
		in = file
	}
	spool, err := os.CreateTemp("", "catena-import-")
	if err != nil {
		return nil, err
	}
	var size int64
	if err = os.Remove(spool.Name()); err == nil {
		size, err = io.Copy(spool, in)
	}
	if err == nil && size == 0 {
		err = invalid(errors.New("nothing was imported: the input is empty, as it is when an export fails before its first line. Only a FILE may be empty"))
	}
	if err == nil {
		_, err = spool.Seek(0, io.SeekStart)
	}
	if err != nil {
		return nil, errors.Join(err, spool.Close())
	}
	return spool, nil
}
