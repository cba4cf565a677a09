package take

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"example.com/catena/internal/backup/format"
	"example.com/catena/internal/backup/protocol"
	"example.com/catena/internal/backup/retry"
	"example.com/catena/internal/backup/target"
	"example.com/catena/internal/base/parallel"
	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/base/sleep"
)

// A wave has the heads store the new records of all shards, and adds one entry to the archive.

const calmStatusLife = 5 * time.Second

// wave fills an entry and adds it. It then waits until the next is due.
func (f *follower) wave(ctx context.Context, e *format.Entry) error {
	due, before := time.Now().Add(format.WaveEvery), e.Through
	reads, sections, err := f.readAll(ctx, e.Places, e.Number, false)
	if err != nil {
		return err
	}
	e.Window, e.Clock, e.Sections, e.Servers = f.Settings.IDWindow, time.Now().UnixMilli(), sections, f.Site().Servers
	for _, read := range reads {
		e.Level = max(e.Level, read.Level)
	}
	if err := takeReads(e, reads); err != nil {
		return err
	}
	stuck := slices.ContainsFunc(e.Places, func(p format.Place) bool { return p.Stuck })
	if stuck {
		f.Refresh(ctx)
	}
	// The entry shows that no promotion had closed the archive by the time of this status.
	seen := f.Newest()
	for err = f.Add(ctx, e); err != nil; err = f.Add(ctx, e) {
		if errors.Is(err, format.ErrEntryTaken) {
			return f.overtaken(ctx)
		} else if retry.IsFinal(err) || ctx.Err() != nil {
			return err
		}
		f.trouble.Say("the archive cannot be written", err)
	}
	if err := f.NoteOpen(ctx, f.Archive.ID, seen); err != nil {
		f.trouble.Say("the cluster waits to hear that the archive is open", err)
	}
	behind := slices.ContainsFunc(e.Places, func(p format.Place) bool { return p.Behind })
	if last := f.last.Swap(e); e.IsAhead() && !last.IsAhead() {
		fmt.Fprintf(f.Progress, "the cluster's time has leapt to %s, and later writes have about that time until the clocks pass it\n", format.LastInstant(e.Through))
	}
	f.current.Store(!behind && !stuck)
	if !stuck {
		f.trouble.Over("the archive goes on")
	}
	if stuck || e.Through == before {
		f.Refresh(ctx)
	}
	// A shard with no range has no place that could be stuck, and only the status shows that it waits for the archiver.
	f.RefreshAfter(ctx, calmStatusLife)
	if !behind {
		sleep.For(ctx, time.Until(due))
	}
	return nil
}

// overtaken says who has created an entry first. Of several promotions it goes by the last, as a new start does.
func (f *follower) overtaken(ctx context.Context) error {
	theirs, err := f.LastEntry(ctx)
	for ; err != nil && !retry.IsLasting(err) && sleep.For(ctx, cedeAgain); theirs, err = f.LastEntry(ctx) {
		f.trouble.Say("the archive cannot be read", err)
	}
	if err == nil && len(theirs.Heirs) > 0 {
		return f.CheckOpen(theirs)
	}
	return fmt.Errorf("%w %v", format.ErrEntryTaken, f.Target)
}

// takeReads moves the places and Through on.
func takeReads(e *format.Entry, reads []protocol.PlaceRead) error {
	var places []format.Place
	for i, p := range e.Places {
		switch read := reads[i]; read.Status {
		case changes.Served:
			p.Time, p.BlurFrom = max(p.Time, read.Time), cmp.Or(p.BlurFrom, read.BlurFrom)
			e.Losses = e.Losses.Join(read.Losses)
			// The short ones are the steps from wave to wave that follow a leap.
			if l := read.Leap; l.Until > max(e.Through, l.From+format.ClockSlack) && !slices.Contains(e.Leaps, l) {
				e.Leaps = append(e.Leaps, l)
			}
			// A value was dropped only after its key had changed, and a read that is not behind has had that change.
			if p.BlurFrom > 0 && !read.Behind {
				e.Blurs, p.BlurFrom = append(e.Blurs, format.Blur{From: p.BlurFrom, Until: p.Time + 1}), 0
			}
			for _, next := range read.Next {
				// A range whose owner is not known yet is sent to and fro. One that a full file had no room for is behind.
				lost := next.Stage == changes.Starting && next != p.Place
				places = append(places, format.Place{Place: next, Time: p.Time, BlurFrom: p.BlurFrom, Behind: read.Behind && !lost, Stuck: lost})
			}
		case changes.Off:
			if read.NeverOn && p.Stage != changes.Arriving {
				return gapError{fmt.Errorf("shard %d %w", p.Shard, errFeedLost)}
			}
			return errFeedOff
		case changes.TooOld:
			return gapError{fmt.Errorf("the change feed of shard %d no longer reaches back that far", p.Shard)}
		case changes.Rewound:
			return gapError{fmt.Errorf("a forced recovery has taken shard %d back", p.Shard)}
		default:
			p.Behind, p.Stuck = false, true
			places = append(places, p)
		}
	}
	e.Places = places
	through := int64(changes.Now)
	for _, p := range places {
		through = min(through, cmp.Or(p.BlurFrom, p.Time))
	}
	slices.SortFunc(e.Blurs, func(a, b format.Blur) int { return cmp.Compare(b.From, a.From) })
	for _, b := range e.Blurs {
		if b.Spoils(through) {
			through = b.From
		}
	}
	e.Through = max(e.Through, through)
	return nil
}

// readAll has the heads read on from the places, into files of an entry. A place that cannot be read now is Unserved.
func (f *follower) readAll(ctx context.Context, places []format.Place, number uint64, probe bool) (reads []protocol.PlaceRead, sections []format.Section, _ error) {
	reads = make([]protocol.PlaceRead, len(places))
	groups := f.groupByHead(places, reads)
	files := make([][]format.Section, len(groups))
	atOnce := f.Parallel
	if _, shared := f.Target.(target.Shared); shared {
		atOnce = max(len(groups), 1)
	}
	err := parallel.Do(ctx, len(groups), atOnce, func(ctx context.Context, i int) error {
		last := f.last.Load()
		j := &protocol.GatherJob{Format: format.ArchiveFormat, Probe: probe, Stored: last.Through, Archive: changes.ArchiveID(f.Archive.ID), Harmed: f.harmed.Load(), Pass: max(last.Latest(), last.Through)}
		if f.base.Load() > 0 {
			j.Restorable = last.Through
		}
		for _, at := range groups[i].places {
			j.Places = append(j.Places, places[at].Place)
		}
		got, err := f.gatherAt(ctx, groups[i].address, j, number)
		if err != nil && retry.IsFinal(err) {
			return err
		} else if err != nil {
			f.trouble.Say("the archive waits", err)
			return nil
		}
		for n, at := range groups[i].places {
			reads[at] = got.Reads[n]
			if reads[at].Level = got.Level; reads[at].Status == changes.Unserved {
				f.trouble.Say("the archive waits", fmt.Errorf("shard %d does not serve its feed", places[at].Shard))
			}
		}
		files[i] = got.Sections
		return nil
	})
	return reads, slices.Concat(files...), err
}

// group is the places of one job, by their index.
type group struct {
	address string
	places  []int
}

// groupByHead makes one job for each node, and up to Parallel more for its places that are behind. It sets all reads to Unserved.
func (f *follower) groupByHead(places []format.Place, reads []protocol.PlaceRead) (groups []*group) {
	type slot struct {
		address string
		number  int
	}
	bySlot, behind := map[slot]*group{}, map[string]int{}
	for i, p := range places {
		reads[i].Status = changes.Unserved
		address, err := f.Head(p.Shard)
		if err != nil {
			f.trouble.Say("the archive waits", fmt.Errorf("shard %d: %w", p.Shard, err))
			continue
		}
		at := slot{address: address}
		if p.Behind {
			behind[address]++
			at.number = 1 + behind[address]%f.Parallel
		}
		if bySlot[at] == nil {
			bySlot[at] = &group{address: address}
			groups = append(groups, bySlot[at])
		}
		bySlot[at].places = append(bySlot[at].places, i)
	}
	return groups
}

func (f *follower) gatherAt(ctx context.Context, address string, j *protocol.GatherJob, number uint64) (got protocol.Gathered, err error) {
	name := fmt.Sprintf("%s-%.12s.zst", format.Numbered(format.Numbered(format.ChangesFolder, number/format.EntriesInGroup), number), rand.Text())
	if j.Link, err = f.Link(ctx, http.MethodPut, name); err != nil {
		return got, err
	}
	running, cancel := f.UntilReplaced(ctx, j.Places[0].Shard, address)
	defer cancel()
	var content []byte
	result, err := f.RunJob(running, address, &protocol.Job{Gather: j}, &content)
	if got = result.Gathered; err != nil {
		return got, err
	} else if len(got.Reads) != len(j.Places) {
		return got, errors.New("a node has answered for other places")
	}
	for i := range got.Sections {
		s := &got.Sections[i]
		s.File = name
		if end := s.Offset + s.Size; j.Link.URL == "" && (end > int64(len(content)) || xxh3.Hash(content[s.Offset:end]) != s.XXH3) {
			return got, errors.New("a file was damaged on the way")
		}
	}
	if len(content) > 0 {
		err = f.Target.Create(ctx, name, content)
	}
	return got, err
}
