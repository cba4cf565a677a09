package replica

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"iter"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/files/durable"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/replication/chain"
)

// asidePause follows a failure to set entries aside.
const asidePause = 2 * time.Second

// SetAside does not stop the node if it fails, since the copy then merely stays under its alarm.
func (h host) SetAside(job chain.JobID, epoch cluster.Epoch, after cluster.Seq) {
	log := h.log
	_, spans := log.Held()
	asker, name := h.chain, cluster.AsideFile{Shard: h.shard, Epoch: epoch, Run: h.set.Self.Run}.Name()
	h.folder.start("set aside entries of", func() error {
		defer h.set.asidePermits.take()()
		err := h.set.Stores.SetAside(h.shard, name, h.logged(log, spans, after))
		answer := func() { h.finish(asker, func() { asker.WasSetAside(job, err) }) }
		if err != nil {
			h.logger.Error("the writes that a recovery left out cannot be set aside", "error", err)
			h.set.Scheduler.After(asidePause, answer)
			return nil
		}
		h.logger.Warn("the writes that a recovery left out are set aside", "file", name)
		answer()
		return nil
	})
}

// logged yields the entries in spans, after a number, that the log still has. It reads one at
// a time, since a read stops at an entry that is lost.
func (r *replica) logged(log ShardLog, spans []cluster.Span, after cluster.Seq) iter.Seq2[cluster.Entry, error] {
	return func(yield func(cluster.Entry, error) bool) {
		lease := r.set.Ledger.Replication.Lease()
		defer lease.Release()
		for _, span := range spans {
			for seq := max(span.First, after+1); seq <= span.Last; seq++ {
				entries, err := r.fetchEntries(r.set.Self, cluster.Span{First: seq, Last: seq})
				if err == nil && len(entries) == 0 && holds(log, seq) {
					err = fmt.Errorf("entry %d cannot be read", seq)
				}
				if err != nil {
					yield(cluster.Entry{}, err)
					return
				}
				if lease.Set(sizeOf(entries)); len(entries) > 0 && !yield(entries[0], nil) {
					return
				}
			}
		}
	}
}

// holds tells an entry that the log keeps although it cannot read it, from one that is gone.
func holds(log ShardLog, seq cluster.Seq) bool {
	_, spans := log.Held()
	return slices.ContainsFunc(spans, func(s cluster.Span) bool { return s.First <= seq && seq <= s.Last })
}

func (s *realStores) SetAside(shard cluster.ShardID, name string, entries iter.Seq2[cluster.Entry, error]) error {
	return WriteAside(s.FS, s.AsideDir, shard, name, entries)
}

// WriteAside durably makes a file of a shard's entries in dir, or none if they end in an error.
func WriteAside(fs vfs.FS, dir string, shard cluster.ShardID, name string, entries iter.Seq2[cluster.Entry, error]) error {
	if err := durable.MakeDir(fs, dir); err != nil {
		return err
	}
	temp := fs.PathJoin(dir, fmt.Sprint(shard, durable.TempSuffix))
	f, err := fs.Create(temp, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err = writeEntries(f, entries); err == nil {
		err = f.Sync()
	}
	if err := errors.Join(err, f.Close()); err != nil {
		return errors.Join(err, fs.Remove(temp))
	}
	if err := fs.Rename(temp, fs.PathJoin(dir, name)); err != nil {
		return err
	}
	return durable.SyncDir(fs, dir)
}

// writeEntries follows internal/replication/wal/FORMAT.md.
func writeEntries(w io.Writer, entries iter.Seq2[cluster.Entry, error]) error {
	for e, err := range entries {
		if err != nil {
			return err
		}
		record := binary.LittleEndian.AppendUint64(nil, uint64(e.Epoch))
		record = binary.LittleEndian.AppendUint64(record, uint64(e.Seq))
		record = append(binary.LittleEndian.AppendUint32(record, uint32(len(e.Payload))), e.Payload...)
		if _, err := w.Write(binary.LittleEndian.AppendUint32(record, crc32.ChecksumIEEE(record))); err != nil {
			return err
		}
	}
	return nil
}
