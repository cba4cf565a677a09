package take

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"strings"
	"sync"
	"time"

	"example.com/catena/internal/backup/format"
	"example.com/catena/internal/backup/retry"
	"example.com/catena/internal/backup/target"
	"example.com/catena/internal/base/files/owned"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/sleep"
)

// A command owns a target by saving its progress there again and again. Another takes over only once that has stopped.
// Time decides only who goes on, and two may both believe that they do. So a piece is deleted only where a file that is
// created once shows that no manifest will list it: the manifest itself, or the fate of the piece's cut.

const (
	// claimFile has the progress, until the manifest is there.
	claimFile = "unfinished"
	// Progress is saved once in savePause, or at savePace bytes a second if that is less often.
	savePause = time.Second
	savePace  = 1 << 20
	// takeOverAfter is how long past two saves progress must stay as it is.
	takeOverAfter = 8 * time.Second
)

// leftovers are the files that a backup can have left beside its own.
var leftovers = owned.Matching(format.PiecePattern + `(\..*)?|(` + claimFile + `|` + format.ManifestFile + `)\..*|fate-[A-Z2-7]+(\..*)?`)

// fate is the content of the file that settles whether a cut's pieces may be in the manifest, or may be deleted.
type fate string

const (
	fateKept    fate = "kept\n"
	fateDropped fate = "dropped\n"
)

func (c *claim) decide(ctx context.Context, cut string, f fate) error {
	err := c.Create(ctx, "fate-"+cut, []byte(f))
	if errors.As(err, new(format.NotEmptyError)) {
		return errOtherFate
	}
	return err
}

var errOtherFate = retry.Final(errors.New("another command has taken the backup over"))

func saveEvery(file []byte) time.Duration {
	return max(savePause, time.Duration(len(file))*time.Second/savePace)
}

// claim is one command's hold on a target. It is safe for concurrent use.
type claim struct {
	format.Options
	owner string
	// left is when the command before this one last saved the progress.
	left time.Time
	// saving is held while the file is read and written.
	saving sync.Mutex

	mu       sync.Mutex
	progress *savedProgress
	// saved says which shards the target's progress calls done.
	saved []bool
}

// claimTarget takes a target that is empty, or has a backup of this cluster that nobody works on.
func claimTarget(ctx context.Context, o format.Options, id cluster.ID) (*claim, error) {
	c := &claim{Options: o, owner: rand.Text()}
	names, err := c.List(ctx)
	if err != nil {
		return nil, err
	}
	_, begun := names[claimFile]
	_, finished := names[format.ManifestFile]
	maps.DeleteFunc(names, func(name string, _ int64) bool { return strings.HasPrefix(name, claimFile+".") })
	if finished || !begun && len(names) > 0 {
		return nil, format.ErrNotEmpty(o.Target)
	}
	if !begun {
		c.progress = &savedProgress{Cluster: id, Owner: c.owner, Saved: time.Now()}
		if err := c.Create(ctx, claimFile, c.progress.encode()); err != nil {
			return nil, err
		}
		return c, c.CheckExclusive(ctx, claimFile)
	}
	if c.progress, err = c.awaitSilence(ctx, id); err != nil {
		return nil, err
	}
	c.progress.Owner, c.left = c.owner, c.progress.Saved
	if err := retry.Do(ctx, o.Patience, func() error { return o.Target.Put(ctx, claimFile, c.progress.encode()) }); err != nil {
		return nil, err
	}
	return c, c.CheckExclusive(ctx, claimFile)
}

func (c *claim) awaitSilence(ctx context.Context, id cluster.ID) (*savedProgress, error) {
	first, err := c.Fetch(ctx, claimFile)
	if err != nil {
		return nil, err
	}
	d, ok := decodeProgress(first)
	if !ok || d.Cluster != id {
		return nil, fmt.Errorf("%v is not empty: it has an unfinished backup that is damaged, or of another cluster or release", c.Target)
	} else if d.Owner == "" {
		return d, nil
	}
	wait := 2*saveEvery(first) + takeOverAfter
	fmt.Fprintf(c.Progress, "%v has an unfinished backup; waiting %v to see whether its command still runs\n", c.Target, wait.Round(time.Second))
	for began := time.Now(); time.Since(began) < wait; {
		if !sleep.For(ctx, saveEvery(first)/2) {
			return nil, context.Cause(ctx)
		}
		if now, err := c.Fetch(ctx, claimFile); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		} else if !bytes.Equal(now, first) {
			return nil, fmt.Errorf("%v is not empty: another backup is writing to it", c.Target)
		}
	}
	return d, nil
}

// with lets use read or change the progress.
func (c *claim) with(use func(*savedProgress)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	use(c.progress)
}

func (c *claim) isSaved(shard cluster.ShardID) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return int(shard) < len(c.saved) && c.saved[shard]
}

// checkOwner returns a final error if the target is no longer this command's.
func (c *claim) checkOwner(ctx context.Context) error {
	file, err := target.Read(ctx, c.Target, claimFile)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if d, ok := decodeProgress(file); !ok || d.Owner != c.owner {
		return retry.Final(fmt.Errorf("%v was removed or emptied during the backup, or another command has taken it over", c.Target))
	}
	return nil
}

// hasSuccessor reports whether the target has another command's progress. That may need the same cut.
func (c *claim) hasSuccessor(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), retry.RoundPatience)
	defer cancel()
	file, err := target.Read(ctx, c.Target, claimFile)
	d, ok := decodeProgress(file)
	return err == nil && ok && d.Owner != c.owner && d.Cut != ""
}

// save tries once, and returns when the next is due.
func (c *claim) save(ctx context.Context) (next time.Duration, _ error) {
	c.saving.Lock()
	defer c.saving.Unlock()
	if err := c.checkOwner(ctx); err != nil {
		return savePause, err
	}
	var (
		file     []byte
		finished []bool
	)
	c.with(func(d *savedProgress) {
		d.Saved = time.Now()
		file, finished = d.encode(), d.finished()
	})
	err := c.Target.Put(ctx, claimFile, file)
	if err == nil {
		c.with(func(*savedProgress) { c.saved = finished })
	}
	return saveEvery(file), err
}

func (c *claim) saveNow(ctx context.Context) error {
	return retry.Do(ctx, c.Patience, func() error {
		_, err := c.save(ctx)
		return err
	})
}

// whileSaving runs work, and ends it if the progress can no longer be saved.
func (c *claim) whileSaving(ctx context.Context, work func(context.Context) error) error {
	working, fail := context.WithCancelCause(ctx)
	var saver sync.WaitGroup
	saver.Go(func() {
		// A save that was cut off could still arrive, after the file is deleted. So the end of the work lets it finish.
		for next := savePause; sleep.For(working, next); {
			var err error
			if next, err = c.save(ctx); err != nil && retry.IsFinal(err) {
				fail(err)
			}
		}
	})
	defer saver.Wait()
	defer fail(nil)
	return work(working)
}

// missing returns one of the progress's pieces that is not among the names as it was written, if there is one.
func (c *claim) missing(names map[string]int64) (name string) {
	c.with(func(d *savedProgress) {
		for piece, size := range d.pieces() {
			if names[piece] != size {
				name = piece
			}
		}
	})
	return name
}

// sweep deletes the leftovers that the manifest does not list, once this command has created that.
func (c *claim) sweep(ctx context.Context) error {
	names, err := c.List(ctx)
	if err != nil {
		return err
	}
	listed := c.progress.pieces()
	maps.DeleteFunc(names, func(name string, _ int64) bool { return listed[name] > 0 || !leftovers.Has(name) })
	return c.DeleteAll(ctx, names)
}

// clear forgets the cut, and deletes its pieces.
func (c *claim) clear(ctx context.Context) error {
	var old savedProgress
	c.with(func(d *savedProgress) { old, *d = *d, savedProgress{Cluster: d.Cluster, Owner: d.Owner} })
	if err := c.saveNow(ctx); err != nil || len(old.pieces()) == 0 {
		return err
	}
	if err := c.decide(ctx, old.Cut, fateDropped); errors.Is(err, errOtherFate) {
		return nil
	} else if err != nil {
		return err
	}
	// A command that finishes deletes the fates, so this one counts only if none has finished yet.
	names, err := c.List(ctx)
	if _, finished := names[format.ManifestFile]; err != nil {
		return err
	} else if finished {
		return errOtherFate
	}
	return c.DeleteAll(ctx, old.pieces())
}

// complete makes the target a backup, if it still has every piece.
func (c *claim) complete(ctx context.Context) error {
	names, err := c.List(ctx)
	if err != nil {
		return err
	}
	if err := retry.Do(ctx, c.Patience, func() error { return c.checkOwner(ctx) }); err != nil {
		return err
	}
	if name := c.missing(names); name != "" {
		return fmt.Errorf("%s was removed or changed during the backup", target.Path(c.Target, name))
	}
	if err := c.decide(ctx, c.progress.Cut, fateKept); err != nil {
		return err
	} else if err := c.Create(ctx, format.ManifestFile, c.progress.Manifest.Seal()); err != nil {
		return err
	}
	if err := errors.Join(c.sweep(ctx), c.Target.Delete(ctx, claimFile)); err != nil {
		fmt.Fprintf(c.Progress, "the backup is complete, but some files that it does not need remain: %v\n", err)
	}
	return nil
}

// leave lets the next command begin at once, and reports whether that can carry on with anything.
func (c *claim) leave(ctx context.Context) (kept bool) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), retry.RoundPatience)
	defer cancel()
	if kept = len(c.progress.pieces()) > 0; !kept && c.clear(ctx) == nil {
		// Other files need the progress beside them, or the next command would take them for someone else's.
		if names, err := c.List(ctx); err == nil && len(names) == 1 {
			_ = c.Target.Delete(ctx, claimFile) // or the next command takes it over
			return false
		}
	}
	c.progress.Owner = ""
	if _, err := c.save(ctx); err != nil {
		return kept && !retry.IsFinal(c.checkOwner(ctx))
	}
	return kept
}
