package format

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

	"example.com/catena/internal/backup/retry"
	"example.com/catena/internal/backup/target"
	"example.com/catena/internal/base/files/owned"
	"example.com/catena/internal/base/parallel"
	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/storage/store/feed"
)

// An archive is full backups and all the feed's records in between. See docs/operate/backup.md.
//
// Its entries are numbered from 1, and each is created once, after the files that it lists. So the newest
// entry is all the state that a command needs, and of two commands only one can go on.

const (
	ArchiveFile = "archive.json"
	// An archive has FirstArchiveFormat until it takes records from level 2, some of which release 0.6.0 would replay without heeding them.
	FirstArchiveFormat, ArchiveFormat = 1, 2

	BasesFolder, EntriesFolder, ChangesFolder = "full", "index", "changes"
	// EntriesInGroup bounds a folder, and is what pruning takes at a time.
	EntriesInGroup = 1000
	// maxEntry bounds one that is decompressed.
	maxEntry = 256 << 20
)

// Archive is a target that `catena backup --follow` writes.
type Archive struct {
	Options
	ArchiveInfo
}

// Entry is one step of an archive. Its times are those of the shards, in milliseconds.
type Entry struct {
	Number uint64 `json:"number"`
	// Archive is zero in an entry of release 0.6.0.
	Archive ArchiveInfo `json:"archive,omitzero"`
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
	Blurs    []Blur    `json:"blurs,omitempty"`
	Sections []Section `json:"sections,omitempty"`
	Places   []Place   `json:"places"`
	// Leaps are those of the shards that Through had not passed before this entry.
	Leaps []feed.Leap `json:"leaps,omitempty"`
	// Losses are those of all shards so far. No shard's time passes a lost commit before it has noted the loss, so they hold for every time up to Through.
	Losses feed.Losses `json:"losses,omitzero"`
	// Servers has the cluster's addresses. Heirs are the standbys that have been promoted, after which no record follows.
	Servers []string `json:"servers,omitempty"`
	Heirs   []Site   `json:"heirs,omitempty"`
	// Promotion is the one that wrote the entry.
	Promotion cluster.Promotion `json:"promotion,omitempty"`

	// Hash is that of the entry as stored.
	Hash uint64 `json:"-"`
}

// FormatAt returns the least that an archive must have before it takes an entry of a level.
func FormatAt(level release.Level) int {
	if level < release.Level2 {
		return FirstArchiveFormat
	}
	return ArchiveFormat
}

// Blur is a time in which a key had a large value that was replaced, and dropped from the feed, before it was archived.
// The records with times before From give a whole state, and so do all with times before Until.
type Blur struct {
	From  int64 `json:"from_ms"`
	Until int64 `json:"until_ms"`
}

// Spoils reports whether the records before a time give a state that lacks a value.
func (b Blur) Spoils(before int64) bool { return b.From < before && before < b.Until }

// Latest is the time of the range that is furthest ahead.
func (e *Entry) Latest() (time int64) {
	for _, p := range e.Places {
		time = max(time, p.Time)
	}
	return time
}

// ClockSlack is how far the shards' time may be ahead of the command's clock before that means anything.
const ClockSlack = int64(time.Minute / time.Millisecond)

// IsAhead reports whether the cluster's clocks are or were ahead. A shard's time never goes back.
func (e *Entry) IsAhead() bool { return e.Clock > 0 && e.Through > e.Clock+ClockSlack }

// leapOver is for the first entry that passes a time. Within a leap, what was written by then has a later one.
func (e *Entry) leapOver(time int64) (_ feed.Leap, leapt bool) {
	if e.Clock > 0 && e.Clock < time && time < e.Through-ClockSlack {
		return feed.Leap{From: e.Clock, Until: e.Through}, true
	} else if i := slices.IndexFunc(e.Leaps, func(l feed.Leap) bool { return l.Has(time) }); i >= 0 {
		return e.Leaps[i], true
	}
	return feed.Leap{}, false
}

// IsBlurring reports whether a blur has no end yet.
func (e *Entry) IsBlurring() bool {
	return slices.ContainsFunc(e.Places, func(p Place) bool { return p.BlurFrom > 0 })
}

// isBlurred is true of every entry that has a record without its large value.
func (e *Entry) isBlurred() bool { return len(e.Blurs) > 0 || e.IsBlurring() }

// Section is a part of a file, with records of one range in their order.
type Section struct {
	File   string `json:"file"`
	Offset int64  `json:"offset"`
	Size   int64  `json:"size"`
	XXH3   uint64 `json:"xxh3,string"`
	cluster.HashRange
	Earliest int64 `json:"earliest_ms"`
	Latest   int64 `json:"latest_ms"`
}

// Place is where the archive goes on in a range.
type Place struct {
	changes.Place
	// Time is such that no later record has an earlier one. BlurFrom is set while a blur has no end yet.
	Time     int64
	BlurFrom int64 `json:",omitzero"`

	// Behind says that more is to be had at once, and stuck that the last attempt has failed.
	Behind, Stuck bool `json:"-"`
}

// In returns the options for a folder of the target.
func (o Options) In(folder string) Options {
	o.Target = o.Target.Sub(folder)
	return o
}

// Numbered puts names in the order of their numbers.
func Numbered(folder string, n uint64) string { return fmt.Sprintf("%s/%010d", folder, n) }

// EntryFile returns the name of an entry in its archive.
func EntryFile(number uint64) string {
	return Numbered(Numbered(EntriesFolder, number/EntriesInGroup), number)
}

// NumbersIn lists a folder's files and folders that are named by a number, in order.
func (a *Archive) NumbersIn(ctx context.Context, folder string) (numbers []uint64, _ error) {
	names, err := a.In(folder).List(ctx)
	for name := range names {
		if n, err := strconv.ParseUint(strings.TrimSuffix(name, "/"), 10, 64); err == nil {
			numbers = append(numbers, n)
		}
	}
	slices.Sort(numbers)
	return numbers, err
}

// LastNumber is zero if there is no entry.
func (a *Archive) LastNumber(ctx context.Context) (uint64, error) {
	groups, err := a.NumbersIn(ctx, EntriesFolder)
	for _, group := range slices.Backward(groups) {
		if numbers, err := a.NumbersIn(ctx, Numbered(EntriesFolder, group)); err != nil {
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
	EntryUnpacker, _ = zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxEntry), zstd.WithDecoderConcurrency(1))
)

// Add stores an entry. It gives ErrEntryTaken if another has that number.
func (a *Archive) Add(ctx context.Context, e *Entry) error {
	var err error
	if e.Archive, err = a.storeInfo(ctx, FormatAt(e.Level)); err != nil {
		return err
	}
	encoded, _ := json.Marshal(e) // it holds only numbers and names
	file := entryPacker.EncodeAll(encoded, nil)
	e.Hash = xxh3.Hash(file)
	err = a.Create(ctx, EntryFile(e.Number), file)
	if errors.As(err, new(NotEmptyError)) {
		return ErrEntryTaken
	}
	return err
}

// ErrEntryTaken says that an entry's number is no longer free.
var ErrEntryTaken = errors.New("another command is writing to the archive")

// LastEntry returns the one that the next must follow. In place of one that is lost it returns one without places, which ends the run.
func (a *Archive) LastEntry(ctx context.Context) (*Entry, error) {
	// A backup is begun after the entry with its number, so it is listed first.
	bases, err := a.NumbersIn(ctx, BasesFolder)
	if err != nil {
		return nil, err
	}
	number, err := a.LastNumber(ctx)
	if err != nil {
		return nil, err
	}
	last, lost := &Entry{Hash: xxh3.HashString(a.ID)}, uint64(0)
	if n := len(bases); n > 0 && bases[n-1] > number {
		lost = bases[n-1]
	}
	for ; number > 0; number-- {
		e, err := a.Entry(ctx, number)
		if err == nil {
			last = e
			break
		} else if !errors.As(err, new(LostEntry)) {
			return nil, err
		} else if lost = max(lost, number); errors.Is(err, fs.ErrNotExist) {
			break
		}
	}
	if lost > 0 {
		return &Entry{Number: lost, Run: lost, Archive: last.Archive, Level: last.Level, Servers: last.Servers, Heirs: last.Heirs, Promotion: last.Promotion}, nil
	}
	return last, nil
}

// LostEntry says that an entry is damaged or missing.
type LostEntry struct{ error }

func (l LostEntry) Unwrap() error { return l.error }

// Entry reads one entry. It gives a LostEntry if that is missing.
func (a *Archive) Entry(ctx context.Context, number uint64) (*Entry, error) {
	file, err := a.Fetch(ctx, EntryFile(number))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, LostEntry{fmt.Errorf("the archive is incomplete, or has been pruned: %w", err)}
	} else if err != nil {
		return nil, err
	}
	e := &Entry{Hash: xxh3.Hash(file)}
	encoded, err := EntryUnpacker.DecodeAll(file, nil)
	if err != nil || json.Unmarshal(encoded, e) != nil || e.Number != number || slices.ContainsFunc(e.Sections, Section.IsMalformed) {
		return nil, LostEntry{retry.Final(fmt.Errorf("%s is damaged", target.Path(a.Target, EntryFile(number))))}
	}
	return e, nil
}

// IsMalformed reports whether no command could have written such a section.
func (s Section) IsMalformed() bool {
	return !changesFiles.Has(s.File) || s.Offset < 0 || s.Size <= 0 || s.Size > maxSection || s.First > s.Last
}

// Entries returns those after one and up to another, and checks that they follow each other and what the proof has seen.
func (a *Archive) Entries(ctx context.Context, p *Proof, after, last uint64) ([]*Entry, error) {
	all := make([]*Entry, last-after)
	err := parallel.Do(ctx, len(all), retry.ShardsAtOnce, func(ctx context.Context, i int) (err error) {
		all[i], err = a.Entry(ctx, after+1+uint64(i))
		return err
	})
	if err == nil {
		_, err = a.checkSame(ctx)
	}
	for i := 0; err == nil && i < len(all); i++ {
		err = p.TakeEntry(a, all[i])
	}
	return all, err
}

// EachBatch visits the entries after one and up to another, which must be one chain.
func (a *Archive) EachBatch(ctx context.Context, after, last uint64, visit func([]*Entry) error) error {
	for chain := new(Proof); after < last; after += EntriesInRound {
		entries, err := a.Entries(ctx, chain, after, min(after+EntriesInRound, last))
		if err == nil {
			err = visit(entries)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// EachEntry is EachBatch for one entry at a time.
func (a *Archive) EachEntry(ctx context.Context, after, last uint64, visit func(*Entry) error) error {
	return a.EachBatch(ctx, after, last, func(entries []*Entry) (err error) {
		for i := 0; err == nil && i < len(entries); i++ {
			err = visit(entries[i])
		}
		return err
	})
}

// Reach returns the first entry, of a backup's run and from one on, that has all records before a time. Failing that, it returns
// the run's last, and whether a gap follows. If a lost entry is in the way, it returns that error with the entry before.
func (a *Archive) Reach(ctx context.Context, base, from uint64, before int64) (end *Entry, gap bool, err error) {
	last, err := a.LastNumber(ctx)
	if err == nil {
		end, err = a.Entry(ctx, from)
	}
	if err == nil && end.Run > base {
		return nil, false, retry.Final(fmt.Errorf("%s no longer belongs to the full backup before it", target.Path(a.Target, EntryFile(from))))
	} else if err != nil || end.Through >= before {
		return end, false, err
	}
	// No replay gets past a lost entry, so the search stays below any that it meets.
	var (
		next *Entry
		lost error
	)
	for try, beyond := last, last+1; end.Number+1 < beyond; try = (end.Number + beyond) / 2 {
		switch e, err := a.Entry(ctx, try); {
		case err == nil && e.Run <= base && e.Through < before:
			end = e
		case err == nil || errors.As(err, new(LostEntry)):
			next, lost, beyond = e, err, try
		default:
			return nil, false, err
		}
	}
	if lost != nil {
		return end, false, fmt.Errorf("%w; no time up to %s needs it", lost, LastInstant(end.Through))
	} else if next != nil && next.Run <= base {
		return next, false, nil
	}
	return end, next != nil, nil
}

// Base is a full backup in an archive. Its cut came after the entry with its number, so it lacks only records of later ones.
type Base struct {
	Number   uint64
	Manifest *Manifest
}

// BaseOptions returns the options for the folder of one of the archive's backups.
func (a *Archive) BaseOptions(number uint64) Options { return a.In(Numbered(BasesFolder, number)) }

// ReadBase refuses a backup whose entry was lost and written anew after its cut, since no replay would read that.
func (a *Archive) ReadBase(ctx context.Context, number uint64) (Base, error) {
	m, err := a.BaseOptions(number).FetchManifest(ctx)
	if err != nil {
		return Base{}, err
	}
	e, err := a.Entry(ctx, number)
	if err != nil && !errors.As(err, new(LostEntry)) {
		return Base{}, err
	} else if cut := int64(m.ShardTime()); err == nil && slices.ContainsFunc(e.Places, func(p Place) bool { return p.Time > cut }) {
		return Base{}, retry.Final(fmt.Errorf("the entries that followed %v are lost", a.BaseOptions(number).Target))
	}
	return Base{number, m}, nil
}

// BaseBefore returns the newest that is finished and has only records from before a time. Its manifest is nil if there is none.
// It passes over one whose manifest is damaged, since an older one leads to the same states.
func (a *Archive) BaseBefore(ctx context.Context, before int64) (Base, error) {
	numbers, err := a.NumbersIn(ctx, BasesFolder)
	for _, number := range slices.Backward(numbers) {
		b, err := a.ReadBase(ctx, number)
		switch {
		case errors.Is(err, ErrNoManifest):
		case retry.IsMarkedFinal(err):
			fmt.Fprintf(a.Progress, "passing over a full backup: %v\n", err)
		case err != nil:
			return Base{}, err
		case int64(b.Manifest.ShardTime()) < before:
			return b, nil
		}
	}
	return Base{}, err
}

// LastInstant is the latest time of a record that comes before a bound, for people.
func LastInstant(before int64) string {
	return time.UnixMilli(before - 1).UTC().Format("2006-01-02T15:04:05.000Z")
}

// WaveEvery is how often an archive that keeps up takes the new records of all shards, and adds an entry.
const WaveEvery = time.Second

var (
	ArchiveIDs   = owned.Matching(`[A-Z2-7]{26}`)
	changesFiles = owned.Matching(ChangesFolder + `/\d+/\d+-[A-Z2-7]+\.zst`)
)

// Next begins the entry that follows.
func (e *Entry) Next() *Entry {
	return &Entry{
		Number: e.Number + 1, Follows: e.Hash, Run: e.Run, Through: e.Through, Level: e.Level, Losses: e.Losses, Places: slices.Clone(e.Places),
		Blurs: slices.DeleteFunc(slices.Clone(e.Blurs), func(b Blur) bool { return b.Until <= e.Through }),
		Leaps: slices.DeleteFunc(slices.Clone(e.Leaps), func(l feed.Leap) bool { return l.Until <= e.Through }),
	}
}

// maxSection is far above a full file with the largest transaction in it.
const maxSection = 8 << 30

// EntriesInRound is the usual stride.
const EntriesInRound = 32

// Before a standby opens, its command looks at the clusters that the archive names: the archived one, and standbys that were promoted before.

// Site says where a cluster was.
type Site struct {
	Cluster cluster.ID `json:"cluster"`
	Servers []string   `json:"servers"`
}
