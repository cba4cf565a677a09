package serve

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"example.com/catena/internal/backup/format"
	"example.com/catena/internal/backup/protocol"
	"example.com/catena/internal/backup/retry"
	"example.com/catena/internal/base/memory/ledger"
	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/background"
	"example.com/catena/internal/storage/store/feed"
)

// confirmPatience is how long the other shards of a job wait for one that does not confirm its state.
const confirmPatience = 500 * time.Millisecond

// gatherer does one job.
type gatherer struct {
	*server
	*packer
	protocol.Gathered
	job    *protocol.GatherJob
	lease  ledger.Lease
	reader feed.Reader
	hash   xxh3.Hasher
	record changes.Record
	// run and body are for the block that is filling.
	run  changes.Run
	body []byte
}

func (s *server) gather(st *protocol.Conn, j *protocol.GatherJob) (protocol.Gathered, error) {
	if j.Archive != "" && !format.ArchiveIDs.Has(string(j.Archive)) {
		return protocol.Gathered{}, retry.Final(errors.New("the job has no proper ID of an archive"))
	}
	// A time ahead would silence the alert until it has come.
	s.noteTime(&s.archived, min(j.Restorable, time.Now().UnixMilli()))
	s.noteTime(&s.harmed, min(j.Harmed, time.Now().UnixMilli()))
	s.archives.noteWave(j.Archive, j.Restorable, time.Now().UnixMilli())
	s.Replicas.PassTime(j.Pass)
	g := &gatherer{server: s, job: j, lease: s.Replicas.Ledger.Backups.Lease()}
	defer g.lease.Release()
	err := s.makePiece(st, j.Link, &g.lease, func(ctx context.Context) (*packer, error) {
		// Mostly there is little to take, so the lease grows with it. The records must not wait for memory that a full backup holds.
		g.packer = newPacker(j.Link, &g.hash, s.pieceLimit())
		confirmed := s.Replicas.Confirm(ctx, j.Places, confirmPatience)
		for _, place := range j.Places {
			read := protocol.PlaceRead{Status: changes.Unserved}
			if confirmed[place.Shard] {
				var err error
				if read, err = g.readPlace(place); err != nil {
					return nil, err
				}
			}
			g.Reads = append(g.Reads, read)
		}
		// No shard writes at a level before every member of a chain has pinned it, so this covers all that was read.
		if g.Level = s.Levels().Pinned; max(j.Format, format.FirstArchiveFormat) < format.FormatAt(g.Level) {
			return nil, errOldArchiver
		}
		return g.packer, nil
	})
	return g.Gathered, err
}

var errOldArchiver = retry.Final(errors.New("this command is too old to archive a cluster of level 2; upgrade the command, and run it again"))

// readPlace adds one section, if there are records. It stops where the range goes on in parts, or in another shard.
func (g *gatherer) readPlace(p changes.Place) (protocol.PlaceRead, error) {
	read, db := protocol.PlaceRead{Next: []changes.Place{p}, Behind: true}, g.Replicas.Store(p.Shard)
	if db == nil {
		return protocol.PlaceRead{Status: changes.Unserved}, nil
	}
	if g.job.Stored > 0 {
		db.NoteArchived(changes.Slot{Archive: g.job.Archive, Time: g.job.Stored})
	}
	part := format.Section{Offset: int64(len(g.content)), HashRange: p.HashRange}
	budget := feed.Budget{Bytes: format.BlockSize, Grow: func(total int) error {
		g.lease.Set(g.memory() + 2*total)
		return nil
	}}
	g.hash.Reset()
	for pages := 0; read.Behind && len(read.Next) == 1 && read.Next[0].Shard == p.Shard; pages++ {
		if len(g.content) >= g.limit || g.Read >= protocol.MaxPieceRows || g.job.Probe && pages > 0 {
			break
		}
		page, err := db.ReadFeed(&g.reader, &changes.Question{Raw: true, Since: changes.Now}, read.Next[0], budget)
		if err != nil {
			return read, err
		} else if page.Status != changes.Served {
			// What it has so far is good, and the next job meets the same status first.
			if pages == 0 {
				read.Status = page.Status
			}
			break
		}
		read.Next, read.Time, read.Behind = page.Next, max(read.Time, page.Time), page.Behind
		if g.job.Probe {
			continue
		}
		if err := g.addPage(page.Records, &part, &read); err != nil {
			return read, err
		}
		g.lease.Set(g.memory() + g.reader.Size())
	}
	read.Losses = db.Database().Tail.View().Losses
	// Turning a feed off raises its floors to the shard's version and time.
	state := db.FeedState()
	read.Leap, read.NeverOn = state.Leap, !state.On() && (state.Floors.Records < p.Version || state.Floors.Time == 0)
	if part.Size = int64(len(g.content)) - part.Offset; part.Size > 0 {
		part.XXH3 = g.hash.Sum64()
		g.Sections = append(g.Sections, part)
	}
	return read, nil
}

// addPage notes the times of a page's records. They become a block as they are, unless the last is large.
func (g *gatherer) addPage(records []byte, part *format.Section, read *protocol.PlaceRead) error {
	var run changes.Run
	for d := wire.NewDecoder(records); d.More(); {
		body := run.Next(&d)
		if part.Latest = run.Time; part.Earliest == 0 {
			part.Earliest = run.Time
		}
		if changes.IsPlain(body) {
			continue
		}
		if err := g.record.DecodeBody(body); err != nil {
			return err
		} else if read.BlurFrom == 0 && slices.ContainsFunc(g.record.Changes, func(c changes.Change) bool { return c.Omitted > 0 }) {
			read.BlurFrom = run.Time
		}
	}
	defer g.flush()
	if len(records) > 2*format.BlockSize {
		return changes.Each(records, g.addRecord)
	}
	g.block = append(g.block, records...)
	return nil
}

// addRecord divides one that is large, as by moved values, into several with the same version. Only the first has the ID's verdict.
func (g *gatherer) addRecord(whole *changes.Record) {
	r, rest := *whole, whole.Changes
	for first := true; first || len(rest) > 0; first, r.Verdict = false, nil {
		n := 0
		for size := 0; n < len(rest) && size < format.BlockSize; n++ {
			size += len(rest[n].Key) + len(rest[n].Value.Bytes) + format.ChangeOverhead
		}
		r.Changes, rest = rest[:n], rest[n:]
		g.body = r.AppendBody(g.body[:0])
		if g.block = g.run.Append(g.block, r.Version, r.Time, g.body); len(g.block) >= format.BlockSize {
			g.flush()
		}
	}
}

// flush ends the block, which is one Run. Compression is most of an archive's work, so calls that want the cores go first.
func (g *gatherer) flush() {
	if len(g.block) > format.BlockHeader {
		g.endBlock(!background.Crowded())
	}
	g.run = changes.Run{}
}
