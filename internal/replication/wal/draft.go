package wal

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/wake"
	"example.com/catena/internal/replication/chain"
	"example.com/catena/internal/storage/store/packs"
)

// A large value is written once. The log puts it in a draft, a file of its shard
// in the form of a pack, and the flush gives that same file to the database.
// A draft is only a saving: an entry that finds none is logged whole, and a
// flush that is lent none writes the values from memory.
//
// A draft has its blocks before any record refers to it. Such a record cannot be taken
// back, so the whole log would wait behind a draft that found no space.

// spareDrafts is how many unused drafts the drafter has ready, once a shard has wanted one.
const spareDrafts = 8

// draftID is drawn at random.
type draftID uint64

var draftPattern = regexp.MustCompile(`^v` + formatVersion + `-([0-9a-f]{16})\.draft$`)

func (id draftID) name() string { return fmt.Sprintf("v%s-%016x.draft", formatVersion, uint64(id)) }

func parseDraftName(name string) (draftID, bool) {
	m := draftPattern.FindStringSubmatch(name)
	if m == nil {
		return 0, false
	}
	id, _ := strconv.ParseUint(m[1], 16, 64) // the pattern allows nothing else
	return draftID(id), true
}

// draft is one that this run has written to, and that no flush has had.
type draft struct {
	id draftID
	// size is the length of the spare that it was made of, or zero.
	used, size uint32
	// allocated is how far it has blocks, which may be past its length.
	allocated uint32
	// ticket is the last one that wrote to it.
	ticket chain.Ticket
	values []draftedValue
}

type draftedValue struct {
	packs.Drafted
	entry cluster.Position
}

// drafts is the log's account of those files. Log.mu guards it.
type drafts struct {
	// all has every one that exists. One that is neither spare nor lent lasts as long as a segment refers to it.
	all   map[draftID]bool
	lent  map[draftID]bool
	spare []*draft
	// kept has those that may be from before a bookmark.
	kept map[draftID]bool
	// longest is about the most that a draft has needed lately. A flush cuts off the rest of its file.
	longest uint32
	// wanted says that spares are to be kept, and lacking wakes the drafter.
	wanted  bool
	lacking wake.Flag
	// unsynced has all shards' extensions, oldest first.
	unsynced      []*extension
	unsyncedBytes int
	// writing has an element for each extension that a goroutine is writing, and inLoop says that a loop is writing one.
	writing chan struct{}
	inLoop  bool
	// usualWrite is about how long one takes, with its sync.
	usualWrite time.Duration
}

// AppendDrafting is Append for an entry with these large values, which it puts in a draft if it can.
// Such an entry may have a sum only from release.Level3 on.
func (s *Shard) AppendDrafting(e cluster.Entry, values []packs.Value) chain.Ticket {
	if len(values) > 0 {
		if t, ok := s.appendHollow(hollow(s.id, e, values), values); ok {
			return t
		}
	}
	return s.Append(e)
}

func (s *Shard) appendHollow(h *hollowed, values []packs.Value) (_ chain.Ticket, ok bool) {
	l := s.log
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.err != nil || s.index.has(h.Position) {
		return 0, false
	}
	d := s.draftLocked(h.size)
	if d == nil {
		return 0, false
	}
	s.extendLocked(d, h)
	h.address(d.id, d.used)
	l.filling.file.refer(d.id, h.size)
	for i, frame := range h.frames {
		place := frame.At(d.used)
		d.values = append(d.values, draftedValue{packs.Drafted{Name: values[i].Name, Place: place}, h.Position})
		d.used = place.End()
	}
	l.drafts.longest = max(l.drafts.longest, d.used)
	d.ticket = s.appendLocked(&h.record, h.sum)
	return d.ticket, true
}

// draftLocked returns the draft that can take so many bytes, or nil.
func (s *Shard) draftLocked(size uint32) *draft {
	l := s.log
	needed := size
	if n := len(s.drafts); n > 0 {
		d := s.drafts[n-1]
		if d.used+size <= l.roomOf(d) && l.hasBlocksLocked(d, size) {
			return d
		}
		needed += d.used
	}
	// The next spares have room to grow.
	l.drafts.longest = max(l.drafts.longest-l.drafts.longest/spareDrafts, 2*needed)
	l.dropSparesLocked(func(d *draft) bool { return 2*d.allocated <= l.spareSizeLocked() && !l.hasBlocksLocked(d, size) })
	if !l.drafts.wanted {
		l.drafts.wanted = true
		l.drafts.lacking.Raise()
	}
	i := slices.IndexFunc(l.drafts.spare, func(d *draft) bool { return l.hasBlocksLocked(d, size) })
	if i < 0 {
		return nil
	}
	d := l.drafts.spare[i]
	s.draftEnded = len(s.drafts) > 0
	s.drafts, l.drafts.spare = append(s.drafts, d), slices.Delete(l.drafts.spare, i, i+1)
	l.drafts.lacking.Raise()
	return d
}

// DraftEnded reports whether a full draft has been followed by another since it was last asked, and if so, whether WantsFlush will turn true before that one ends.
func (s *Shard) DraftEnded() (ended, flushNear bool) {
	if !s.draftEnded {
		return false, false
	}
	l := s.log
	l.mu.Lock()
	defer l.mu.Unlock()
	end := l.end.Load()
	// The next draft will last about as long as this one has.
	next := min((end-s.draftEndedAt)*5/4, l.flushAfter/2)
	s.draftEnded, s.draftEndedAt = false, end
	return true, end+next > s.flushDue.Load()
}

// hasBlocksLocked reports whether d has them for an extension of that size, which is written in whole blocks.
func (l *Log) hasBlocksLocked(d *draft, size uint32) bool {
	block := l.filling.file.block
	return roundUp(int(d.used), block)+roundUp(int(size), block) <= int(d.allocated)
}

// spareSizeLocked is how many bytes of blocks a new spare is given.
func (l *Log) spareSizeLocked() uint32 {
	size := min(int64(l.drafts.longest), int64(l.fullDraft()), l.target/(2*spareDrafts))
	return uint32(roundUp(int(max(size, 1)), maxBlockSize))
}

func (l *Log) fullDraft() uint32 { return min(packs.FullPack, 2*l.segmentSize) }

// roomOf ends a draft where its spare does, unless that is short, since an append makes each sync write metadata too.
func (l *Log) roomOf(d *draft) uint32 {
	if d.size < l.fullDraft()/2 {
		return l.fullDraft()
	}
	return d.size
}

// Drafts lends the drafts that have values of a shard's entries up to one that its database has
// applied, oldest first. They take no more values, and stay until done is called. It waits for the disk.
func (l *Log) Drafts(id cluster.ShardID, through cluster.Seq) (lent []packs.Draft, done func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	s := l.shardLocked(id)
	var ids []draftID
	var last chain.Ticket
	for len(s.drafts) > 0 && s.drafts[0].values[0].entry.Seq <= through {
		d := s.drafts[0]
		s.drafts = slices.Delete(s.drafts, 0, 1)
		next := packs.Draft{Path: l.draftPath(d.id), Size: uint32(roundUp(int(d.used), blockSize))}
		next.Values = make([]packs.Drafted, 0, len(d.values))
		for _, v := range d.values {
			// The entries that are held are on the epoch table, as the applied ones are. A dropped entry may have had the same names.
			if v.entry.Seq <= through && s.index.has(v.entry) {
				next.Values = append(next.Values, v.Drafted)
			}
		}
		lent, ids, last = append(lent, next), append(ids, d.id), d.ticket
		l.drafts.lent[d.id] = true
	}
	if l.awaitLocked(last) != nil {
		lent = nil
	}
	return lent, func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		for _, id := range ids {
			delete(l.drafts.lent, id)
		}
	}
}

// refer notes that one of the segment's records has so many bytes in a draft.
func (f *file) refer(id draftID, size uint32) {
	if f.drafted += int64(size); !slices.Contains(f.drafts, id) {
		f.drafts = append(f.drafts, id)
	}
}

// takeDeadDraftsLocked takes out the drafts that nothing needs once all tickets are synced.
func (l *Log) takeDeadDraftsLocked() (dead []draftID) {
	needed := map[draftID]bool{}
	for _, f := range slices.Concat(l.segments, l.pinned) {
		for _, id := range f.drafts {
			needed[id] = true
		}
	}
	for _, d := range l.drafts.spare {
		needed[d.id] = true
	}
	for id := range l.drafts.all {
		if !needed[id] && !l.drafts.lent[id] && !l.drafts.kept[id] {
			dead = append(dead, id)
			delete(l.drafts.all, id)
		}
	}
	for _, s := range l.shards {
		s.drafts = slices.DeleteFunc(s.drafts, func(d *draft) bool { return !l.drafts.all[d.id] })
	}
	return dead
}
