package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/zeebo/xxh3"

	"example.com/catena/internal/backup/target"
	"example.com/catena/internal/base/changes"
	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/parallel"
	"example.com/catena/internal/base/release"
	"example.com/catena/internal/storage/store/feed"
)

// An archive is full backups and all the feed's records in between. See docs/archive.md.
//
// Its entries are numbered from 1, and each is created once, after the files that it lists. So the newest
// entry is all the state that a command needs, and of two commands only one can go on.

const (
	archiveFile = "archive.json"
	// An archive has firstArchiveFormat until it takes records from level 2, some of which release 0.6.0 would replay without heeding them.
	firstArchiveFormat, archiveFormat = 1, 2

	basesFolder, entriesFolder, changesFolder = "full", "index", "changes"
	// entriesInGroup bounds a folder, and is what pruning takes at a time.
	entriesInGroup = 1000
	// maxEntry bounds one that is decompressed.
	maxEntry = 256 << 20
)

// Archive is a target that `catena backup --follow` writes.
type Archive struct {
	Options
	archiveInfo
}

// entry is one step of an archive. Its times are those of the shards, in milliseconds.
type entry struct {
	Number uint64 `json:"number"`
	// Archive is zero in an entry of release 0.6.0.
	Archive archiveInfo `json:"archive,omitzero"`
	// Follows is the hash of the entry before, or of the archive's ID.
	Follows uint64 `json:"follows,string"`
	// Run is the number of the first entry after the last gap. No backup from before that can be brought further.
	Run uint64 `json:"run"`
	// Through is such that this entry and those before have every record with an earlier time. It is in no blur, and never falls.
	Through int64         `json:"through_ms"`
	Window  time.Duration `json:"id_window_ns"`
	// Clock is that of the command, once it had read the records.
	Clock int64 `json:"clock_ms,omitzero"`
	// Level is the cluster's, once the records had been read. No cluster of a lower one takes them. Release 0.6.0 names none.
	Level release.Level `json:"level,omitzero"`
	// Blurs are those that Through had not passed before this entry.
	Blurs    []blur    `json:"blurs,omitempty"`
	Sections []section `json:"sections,omitempty"`
	Places   []place   `json:"places"`
	// Leaps are those of the shards that Through had not passed before this entry.
	Leaps []feed.Leap `json:"leaps,omitempty"`
	// Servers has the cluster's addresses. Heirs are the standbys that have been promoted, after which no record follows.
	Servers []string `json:"servers,omitempty"`
	Heirs   []site   `json:"heirs,omitempty"`

	// hash is that of the entry as stored.
	hash uint64 `json:"-"`
}

// formatAt returns the least that an archive must have before it takes an entry of a level.
func formatAt(level release.Level) int {
	if level < release.Level2 {
		return firstArchiveFormat
	}
	return archiveFormat
}

// blur is a time in which a key had a large value that was replaced, and dropped from the feed, before it was archived.
// The records with times before From give a whole state, and so do all with times before Until.
type blur struct {
	From  int64 `json:"from_ms"`
	Until int64 `json:"until_ms"`
}

func (b blur) spoils(before int64) bool { return b.From < before && before < b.Until }

// latest is the time of the range that is furthest ahead.
func (e *entry) latest() (time int64) {
	for _, p := range e.Places {
		time = max(time, p.Time)
	}
	return time
}

// clockSlack is how far the shards' time may be ahead of the command's clock before that means anything.
const clockSlack = int64(time.Minute / time.Millisecond)

// isAhead reports whether the cluster's clocks are or were ahead. A shard's time never goes back.
func (e *entry) isAhead() bool { return e.Clock > 0 && e.Through > e.Clock+clockSlack }

// leapOver is for the first entry that passes a time. Within a leap, what was written by then has a later one.
func (e *entry) leapOver(time int64) (_ feed.Leap, leapt bool) {
	if e.Clock > 0 && e.Clock < time && time < e.Through-clockSlack {
		return feed.Leap{From: e.Clock, Until: e.Through}, true
	} else if i := slices.IndexFunc(e.Leaps, func(l feed.Leap) bool { return l.Has(time) }); i >= 0 {
		return e.Leaps[i], true
	}
	return feed.Leap{}, false
}

// isBlurring reports whether a blur has no end yet.
func (e *entry) isBlurring() bool {
	return slices.ContainsFunc(e.Places, func(p place) bool { return p.BlurFrom > 0 })
}

// isBlurred is true of every entry that has a record without its large value.
func (e *entry) isBlurred() bool { return len(e.Blurs) > 0 || e.isBlurring() }

// section is a part of a file, with records of one range in their order.
type section struct {
	File   string `json:"file"`
	Offset int64  `json:"offset"`
	Size   int64  `json:"size"`
	XXH3   uint64 `json:"xxh3,string"`
	cluster.HashRange
	Earliest int64 `json:"earliest_ms"`
	Latest   int64 `json:"latest_ms"`
}

// place is where the archive goes on in a range.
type place struct {
	changes.Place
	// Time is such that no later record has an earlier one. BlurFrom is set while a blur has no end yet.
	Time     int64
	BlurFrom int64 `json:",omitzero"`

	// behind says that more is to be had at once, and stuck that the last attempt has failed.
	behind, stuck bool `json:"-"`
}

// in returns the options for a folder of the target.
func (o Options) in(folder string) Options {
	o.Target = o.Target.Sub(folder)
	return o
}

// numbered puts names in the order of their numbers.
func numbered(folder string, n uint64) string { return fmt.Sprintf("%s/%010d", folder, n) }

func entryFile(number uint64) string {
	return numbered(numbered(entriesFolder, number/entriesInGroup), number)
}

// numbersIn lists a folder's files and folders that are named by a number, in order.
func (a *Archive) numbersIn(ctx context.Context, folder string) (numbers []uint64, _ error) {
	names, err := a.in(folder).list(ctx)
	for name := range names {
		if n, err := strconv.ParseUint(strings.TrimSuffix(name, "/"), 10, 64); err == nil {
			numbers = append(numbers, n)
		}
	}
	slices.Sort(numbers)
	return numbers, err
}

// lastNumber is zero if there is no entry.
func (a *Archive) lastNumber(ctx context.Context) (uint64, error) {
	groups, err := a.numbersIn(ctx, entriesFolder)
	for _, group := range slices.Backward(groups) {
		if numbers, err := a.numbersIn(ctx, numbered(entriesFolder, group)); err != nil {
			return 0, err
		} else if len(numbers) > 0 {
			return numbers[len(numbers)-1], nil
		}
	}
	return 0, err
}

// Zstandard's checksum covers an entry.
var (
	entryPacker, _   = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
	entryUnpacker, _ = zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxEntry), zstd.WithDecoderConcurrency(1))
)

func (a *Archive) add(ctx context.Context, e *entry) error {
	var err error
	if e.Archive, err = a.storeInfo(ctx, formatAt(e.Level)); err != nil {
		return err
	}
	encoded, _ := json.Marshal(e) // it holds only numbers and names
	file := entryPacker.EncodeAll(encoded, nil)
	e.hash = xxh3.Hash(file)
	err = a.create(ctx, entryFile(e.Number), file)
	if errors.As(err, new(notEmptyError)) {
		return errEntryTaken
	}
	return err
}

var errEntryTaken = errors.New("another command is writing to the archive")

// lastEntry returns the one that the next must follow. In place of one that is lost it returns one without places, which ends the run.
func (a *Archive) lastEntry(ctx context.Context) (*entry, error) {
	// A backup is begun after the entry with its number, so it is listed first.
	bases, err := a.numbersIn(ctx, basesFolder)
	if err != nil {
		return nil, err
	}
	number, err := a.lastNumber(ctx)
	if err != nil {
		return nil, err
	}
	last, lost := &entry{hash: xxh3.HashString(a.ID)}, uint64(0)
	if n := len(bases); n > 0 && bases[n-1] > number {
		lost = bases[n-1]
	}
	for ; number > 0; number-- {
		e, err := a.entry(ctx, number)
		if err == nil {
			last = e
			break
		} else if !errors.As(err, new(lostEntry)) {
			return nil, err
		} else if lost = max(lost, number); errors.Is(err, fs.ErrNotExist) {
			break
		}
	}
	if lost > 0 {
		return &entry{Number: lost, Run: lost, Archive: last.Archive, Level: last.Level, Servers: last.Servers, Heirs: last.Heirs}, nil
	}
	return last, nil
}

// lostEntry says that an entry is damaged or missing.
type lostEntry struct{ error }

func (l lostEntry) Unwrap() error { return l.error }

func (a *Archive) entry(ctx context.Context, number uint64) (*entry, error) {
	file, err := a.fetch(ctx, entryFile(number))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, lostEntry{fmt.Errorf("the archive is incomplete, or has been pruned: %w", err)}
	} else if err != nil {
		return nil, err
	}
	e := &entry{hash: xxh3.Hash(file)}
	encoded, err := entryUnpacker.DecodeAll(file, nil)
	if err != nil || json.Unmarshal(encoded, e) != nil || e.Number != number || slices.ContainsFunc(e.Sections, section.isMalformed) {
		return nil, lostEntry{finalErr(fmt.Errorf("%s is damaged", target.Path(a.Target, entryFile(number))))}
	}
	return e, nil
}

func (s section) isMalformed() bool {
	return !changesFiles.Has(s.File) || s.Offset < 0 || s.Size <= 0 || s.Size > maxSection || s.First > s.Last
}

// entries returns those after one and up to another, and checks that they follow each other and what the proof has seen.
func (a *Archive) entries(ctx context.Context, p *proof, after, last uint64) ([]*entry, error) {
	all := make([]*entry, last-after)
	err := parallel.Do(ctx, len(all), shardsAtOnce, func(ctx context.Context, i int) (err error) {
		all[i], err = a.entry(ctx, after+1+uint64(i))
		return err
	})
	if err == nil {
		_, err = a.checkSame(ctx)
	}
	for i := 0; err == nil && i < len(all); i++ {
		err = p.takeEntry(a, all[i])
	}
	return all, err
}

// eachBatch visits the entries after one and up to another, which must be one chain.
func (a *Archive) eachBatch(ctx context.Context, after, last uint64, visit func([]*entry) error) error {
	for chain := new(proof); after < last; after += entriesInRound {
		entries, err := a.entries(ctx, chain, after, min(after+entriesInRound, last))
		if err == nil {
			err = visit(entries)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (a *Archive) eachEntry(ctx context.Context, after, last uint64, visit func(*entry) error) error {
	return a.eachBatch(ctx, after, last, func(entries []*entry) (err error) {
		for i := 0; err == nil && i < len(entries); i++ {
			err = visit(entries[i])
		}
		return err
	})
}

// reach returns the first entry, of a backup's run and from one on, that has all records before a time. Failing that, it returns
// the run's last, and whether a gap follows. If a lost entry is in the way, it returns that error with the entry before.
func (a *Archive) reach(ctx context.Context, base, from uint64, before int64) (end *entry, gap bool, err error) {
	last, err := a.lastNumber(ctx)
	if err == nil {
		end, err = a.entry(ctx, from)
	}
	if err == nil && end.Run > base {
		return nil, false, finalErr(fmt.Errorf("%s no longer belongs to the full backup before it", target.Path(a.Target, entryFile(from))))
	} else if err != nil || end.Through >= before {
		return end, false, err
	}
	// No replay gets past a lost entry, so the search stays below any that it meets.
	var (
		next *entry
		lost error
	)
	for try, beyond := last, last+1; end.Number+1 < beyond; try = (end.Number + beyond) / 2 {
		switch e, err := a.entry(ctx, try); {
		case err == nil && e.Run <= base && e.Through < before:
			end = e
		case err == nil || errors.As(err, new(lostEntry)):
			next, lost, beyond = e, err, try
		default:
			return nil, false, err
		}
	}
	if lost != nil {
		return end, false, fmt.Errorf("%w; no time up to %s needs it", lost, lastInstant(end.Through))
	} else if next != nil && next.Run <= base {
		return next, false, nil
	}
	return end, next != nil, nil
}

// base is a full backup in an archive. Its cut came after the entry with its number, so it lacks only records of later ones.
type base struct {
	number   uint64
	manifest *Manifest
}

func (a *Archive) baseOptions(number uint64) Options { return a.in(numbered(basesFolder, number)) }

// readBase refuses a backup whose entry was lost and written anew after its cut, since no replay would read that.
func (a *Archive) readBase(ctx context.Context, number uint64) (base, error) {
	m, err := a.baseOptions(number).fetchManifest(ctx)
	if err != nil {
		return base{}, err
	}
	e, err := a.entry(ctx, number)
	if err != nil && !errors.As(err, new(lostEntry)) {
		return base{}, err
	} else if cut := int64(m.shardTime()); err == nil && slices.ContainsFunc(e.Places, func(p place) bool { return p.Time > cut }) {
		return base{}, finalErr(fmt.Errorf("the entries that followed %v are lost", a.baseOptions(number).Target))
	}
	return base{number, m}, nil
}

// baseBefore returns the newest that is finished and has only records from before a time. Its manifest is nil if there is none.
// It passes over one whose manifest is damaged, since an older one leads to the same states.
func (a *Archive) baseBefore(ctx context.Context, before int64) (base, error) {
	numbers, err := a.numbersIn(ctx, basesFolder)
	for _, number := range slices.Backward(numbers) {
		b, err := a.readBase(ctx, number)
		switch {
		case errors.Is(err, errNoManifest):
		case wasMarkedFinal(err):
			fmt.Fprintf(a.Progress, "passing over a full backup: %v\n", err)
		case err != nil:
			return base{}, err
		case int64(b.manifest.shardTime()) < before:
			return b, nil
		}
	}
	return base{}, err
}

// lastInstant is the latest time of a record that comes before a bound, for people.
func lastInstant(before int64) string {
	return time.UnixMilli(before - 1).UTC().Format("2006-01-02T15:04:05.000Z")
}
