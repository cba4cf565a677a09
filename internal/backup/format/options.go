package format

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"
	"time"

	"example.com/catena/internal/backup/retry"
	"example.com/catena/internal/backup/target"
	"example.com/catena/internal/base/parallel"
)

// Options are those of a backup or a restore.
type Options struct {
	Target target.Target
	// Parallel is how many pieces the command works on at once, or each node if the nodes reach the target themselves.
	Parallel int
	// Rate is the most bytes a second that a backup reads from the nodes, unless it is zero.
	Rate int64
	// Patience is how long a call to the target keeps trying. A Cluster uses its own.
	Patience time.Duration
	// Progress takes lines for people.
	Progress io.Writer

	// vet, if set, may refuse a backup's cut.
	Vet func(context.Context, *Manifest) error
}

// NotEmptyError says that a target has a file of someone else's.
type NotEmptyError struct{ error }

// ErrNotEmpty returns a NotEmptyError that is not retried.
func ErrNotEmpty(t target.Target) error {
	return retry.Final(NotEmptyError{fmt.Errorf("%v is not empty; a backup needs a folder of its own", t)})
}

// List returns the target's files with their sizes. Like the other calls, it retries for Patience.
func (o Options) List(ctx context.Context) (names map[string]int64, _ error) {
	err := retry.Do(ctx, o.Patience, func() (err error) {
		names, err = o.Target.List(ctx)
		return err
	})
	return names, err
}

// Fetch reads a whole file.
func (o Options) Fetch(ctx context.Context, name string) (file []byte, _ error) {
	err := retry.Do(ctx, o.Patience, func() (err error) {
		file, err = target.Read(ctx, o.Target, name)
		return err
	})
	return file, err
}

// FetchManifest is ReadManifest with retries.
func (o Options) FetchManifest(ctx context.Context) (m *Manifest, _ error) {
	err := retry.Do(ctx, o.Patience, func() (err error) {
		m, err = ReadManifest(ctx, o.Target)
		return err
	})
	return m, err
}

// Create knows its own file, if an attempt that seemed to fail has stored it.
func (o Options) Create(ctx context.Context, name string, file []byte) error {
	err := retry.Do(ctx, o.Patience, func() error { return o.Target.Create(ctx, name, file) })
	if !errors.Is(err, fs.ErrExist) {
		return err
	}
	found, err := o.Fetch(ctx, name)
	if err == nil && !bytes.Equal(found, file) {
		return ErrNotEmpty(o.Target)
	}
	return err
}

// CheckExclusive fails unless the target refuses to create a file that it has. Some stores ignore that condition.
func (o Options) CheckExclusive(ctx context.Context, name string) error {
	file, err := o.Fetch(ctx, name)
	if err != nil {
		return err
	}
	err = retry.Do(ctx, o.Patience, func() error { return o.Target.Create(ctx, name, file) })
	if err == nil {
		return fmt.Errorf("%v: %w", o.Target, target.ErrNoConditions)
	} else if errors.Is(err, fs.ErrExist) {
		return nil
	}
	return err
}

// Delete removes one file.
func (o Options) Delete(ctx context.Context, name string) error {
	return retry.Do(ctx, o.Patience, func() error { return o.Target.Delete(ctx, name) })
}

// DeleteAll removes the files of a listing, several at once.
func (o Options) DeleteAll(ctx context.Context, listing map[string]int64) error {
	names := slices.Collect(maps.Keys(listing))
	return parallel.Do(ctx, len(names), retry.ShardsAtOnce, func(ctx context.Context, i int) error { return o.Delete(ctx, names[i]) })
}

// Link has no URL unless the target is shared.
func (o Options) Link(ctx context.Context, method, name string) (target.Link, error) {
	if shared, is := o.Target.(target.Shared); is {
		return shared.Link(ctx, method, name)
	}
	return target.Link{Name: target.Path(o.Target, name)}, nil
}
