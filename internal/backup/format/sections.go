package format

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/zeebo/xxh3"

	"example.com/catena/internal/backup/retry"
	"example.com/catena/internal/backup/target"
	"example.com/catena/internal/base/parallel"
	"example.com/catena/internal/base/protocol/changes"
)

// Walk visits the chosen sections of the entries after one, up to the last.
func (a *Archive) Walk(ctx context.Context, after, last uint64, choose func(*Entry) ([]Section, error), visit func(content []byte) error) error {
	return a.EachBatch(ctx, after, last, func(entries []*Entry) error {
		var sections []Section
		for _, e := range entries {
			chosen, err := choose(e)
			if err != nil {
				return err
			}
			sections = append(sections, chosen...)
		}
		return a.EachSection(ctx, sections, visit)
	})
}

// EachSection reads and checks some at once, and visits them in order.
func (a *Archive) EachSection(ctx context.Context, sections []Section, visit func(content []byte) error) error {
	for some := range slices.Chunk(sections, SectionsAtOnce) {
		contents := make([][]byte, len(some))
		err := parallel.Do(ctx, len(some), len(some), func(ctx context.Context, i int) error {
			return retry.Do(ctx, a.Patience, func() (err error) {
				contents[i], err = ReadSection(ctx, some[i], target.Path(a.Target, some[i].File), a.Opener(some[i]))
				return err
			})
		})
		for i := 0; err == nil && i < len(contents); i++ {
			err = visit(contents[i])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// EachRecord visits those of a section that has been checked.
func EachRecord(content []byte, visit func(*changes.Record) error) (failed error) {
	damage := ReadBlocks(bytes.NewReader(content), func(block []byte) error {
		return changes.Each(block, func(r *changes.Record) {
			if failed == nil {
				failed = visit(r)
			}
		})
	})
	if damage != nil {
		return retry.Final(fmt.Errorf("the archive has changes that this version cannot read: %w", damage))
	}
	return failed
}

// SectionsAtOnce is how many a job fetches at once. Most are small, so the wait for the store is what counts.
const SectionsAtOnce = 8

// ReadSection checks it before any of it is used.
func ReadSection(ctx context.Context, s Section, path string, open Opener) ([]byte, error) {
	file, err := open(ctx)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("the archive is incomplete: %w", err)
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	buffer := bytes.NewBuffer(make([]byte, 0, s.Size+bytes.MinRead))
	if _, err := buffer.ReadFrom(io.LimitReader(file, s.Size)); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	} else if xxh3.Hash(buffer.Bytes()) != s.XXH3 {
		return nil, s.errDamaged(path)
	}
	return buffer.Bytes(), nil
}

func (s Section) errDamaged(path string) error {
	return retry.Final(fmt.Errorf("%s, from byte %d on, is damaged", path, s.Offset))
}

// CheckFile checks the sections of one file, which must be in their order, with one request.
func (a *Archive) CheckFile(ctx context.Context, sections []Section) error {
	file, err := a.Target.Open(ctx, sections[0].File)
	if err != nil {
		return err
	}
	defer file.Close()
	path, at := target.Path(a.Target, sections[0].File), int64(0)
	for _, s := range sections {
		var hash xxh3.Hasher
		_, skipping := io.Copy(io.Discard, io.LimitReader(file, s.Offset-at))
		_, hashing := io.Copy(&hash, io.LimitReader(file, s.Size))
		if err := cmp.Or(skipping, hashing); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		} else if hash.Sum64() != s.XXH3 {
			return s.errDamaged(path)
		}
		at = s.Offset + s.Size
	}
	return nil
}

// Opener opens just the section's bytes of its file.
func (a *Archive) Opener(s Section) Opener {
	return func(ctx context.Context) (io.ReadCloser, error) {
		return a.Target.OpenPart(ctx, s.File, s.Offset, s.Size)
	}
}
