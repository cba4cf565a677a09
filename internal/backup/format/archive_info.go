package format

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"

	"example.com/catena/internal/backup/retry"
	"example.com/catena/internal/backup/target"
	"example.com/catena/internal/base/protocol/cluster"
)

// ArchiveInfo is the content of ArchiveFile. Each entry repeats it, so that no time depends on that one file.
type ArchiveInfo struct {
	Format  int        `json:"format"`
	Cluster cluster.ID `json:"cluster"`
	ID      string     `json:"id"`
}

// Encode returns the content of ArchiveFile.
func (i ArchiveInfo) Encode() []byte {
	file, _ := json.Marshal(i) // it holds only names and a number
	return append(file, '\n')
}

// ReadInfo returns the zero value for a file that is damaged.
func (o Options) ReadInfo(ctx context.Context) (info ArchiveInfo, exists bool, _ error) {
	file, err := o.Fetch(ctx, ArchiveFile)
	if errors.Is(err, fs.ErrNotExist) {
		return info, false, nil
	} else if err != nil {
		return info, false, err
	}
	if err := json.Unmarshal(file, &info); info.Format > ArchiveFormat {
		return info, true, fmt.Errorf("%v is an archive of format %d, and this version knows only formats %d to %d", o.Target, info.Format, FirstArchiveFormat, ArchiveFormat)
	} else if err != nil || !ArchiveIDs.Has(info.ID) {
		return ArchiveInfo{}, true, nil
	}
	return info, true, nil
}

// OpenArchive returns nil if the target is none. The last entry has a checksum, so its word counts before the file's.
func OpenArchive(ctx context.Context, o Options) (*Archive, error) {
	info, exists, err := o.ReadInfo(ctx)
	if err != nil {
		return nil, err
	}
	a := &Archive{o, info}
	// Whoever needs the index meets its error again. A plain backup needs none.
	if last, err := a.LastEntry(ctx); err == nil && last.Archive.ID != "" {
		a.ArchiveInfo = last.Archive
	}
	switch {
	case a.ID != "":
		return a, nil
	case exists:
		return nil, fmt.Errorf("%s is damaged", target.Path(o.Target, ArchiveFile))
	}
	return nil, nil
}

// checkSame fails if the target has been emptied or unmounted, or now has another archive, whose entries have the same names.
// It returns what the file has. Every reader calls it once it has read entries, and so learns of a new format.
func (a *Archive) checkSame(ctx context.Context) (ArchiveInfo, error) {
	stored, _, err := a.ReadInfo(ctx)
	if err != nil || stored.ID == a.ID {
		return stored, err
	}
	if last, err := a.LastEntry(ctx); err != nil || last.Archive.ID == a.ID {
		return stored, err
	}
	return stored, a.errReplaced()
}

func (a *Archive) errReplaced() error {
	return retry.Final(fmt.Errorf("%v is no longer the archive that this command began with: it was removed, emptied or replaced", a.Target))
}

// storeInfo is checkSame, after which the file is sound and has at least this format.
func (a *Archive) storeInfo(ctx context.Context, least int) (ArchiveInfo, error) {
	stored, err := a.checkSame(ctx)
	info := ArchiveInfo{max(stored.Format, a.Format, least), a.Cluster, a.ID}
	if err != nil || stored == info {
		return info, err
	}
	if stored.Format = info.Format; stored != info {
		// A file that goes while a command writes may be the first of a removal.
		if _, exists, err := a.ReadInfo(ctx); err != nil || !exists {
			return info, cmp.Or(err, a.errReplaced())
		}
		fmt.Fprintf(a.Progress, "%s is damaged, and is written anew\n", target.Path(a.Target, ArchiveFile))
	}
	return info, retry.Do(ctx, a.Patience, func() error { return a.Target.Put(ctx, ArchiveFile, info.Encode()) })
}

// BeginWriting brings back a file that is lost, and fails unless only one command can create each entry.
func (a *Archive) BeginWriting(ctx context.Context) error {
	_, exists, err := a.ReadInfo(ctx)
	if err == nil && !exists {
		fmt.Fprintf(a.Progress, "%s is lost, and is written anew\n", target.Path(a.Target, ArchiveFile))
		err = a.Create(ctx, ArchiveFile, a.Encode())
	}
	if err != nil {
		return err
	}
	return a.CheckExclusive(ctx, ArchiveFile)
}
