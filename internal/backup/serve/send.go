package serve

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"runtime"
	"time"

	"github.com/zeebo/xxh3"

	"example.com/catena/internal/backup/format"
	"example.com/catena/internal/backup/protocol"
	"example.com/catena/internal/base/memory/ledger"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/engine"
	"example.com/catena/internal/storage/store/record"
)

// A command may take any time over a block: it keeps a rate, its disk hangs, or it feeds a pipe that nobody reads. Others
// must not wait for its slot and its memory meanwhile. So it asks for each block when it is ready to read it all, and
// a scan goes in stints. One that has waited long enough lets go of everything, and the next begins at the next request.

const (
	// stintWaits is how long a stint waits for its command in all.
	stintWaits = time.Second
	// unreadBlock ends a scan whose command stops within a block, if others lack memory.
	unreadBlock = 10 * time.Second
)

var errStintOver = errors.New("the stint has waited for long enough")

// scanMemory is what a scan holds once it has made a block of this size: an open database,
// and the greatest value so far in the table's block, in its row, in the block and in its frame.
func scanMemory(block int) int { return 1<<20 + 4*block }

// sender hands a capture's records to one command.
type sender struct {
	*protocol.Conn
	room    *room
	account *ledger.Account
	capture *engine.Capture
	wanted  engine.Selection

	// requests is closed when the command has gone. It is nil for one that never asks, and takes blocks as they come.
	requests chan struct{}
	// asked says that the command waits for a message.
	asked bool
	// sent is where the last block ended, and hash covers all up to there.
	sent engine.Cursor
	hash *xxh3.Hasher
}

func (s *server) sendRecords(st *protocol.Conn, capture *engine.Capture, request []byte) error {
	var wanted protocol.ScanRequest
	if err := json.Unmarshal(request, &wanted); err != nil {
		return err
	}
	if wanted.Newest() < format.BlockFormat {
		return fmt.Errorf("this node's backups have format %d, and the command knows only format %d; upgrade the command", format.BlockFormat, wanted.Newest())
	}
	if length := max(len(wanted.Partition), len(wanted.Of)); length > wire.MaxPartition {
		return wire.TooLong("partition", length, wire.MaxPartition)
	}
	out := &sender{Conn: st, room: s.room, account: &s.Replicas.Ledger.Backups, capture: capture, wanted: wanted.Selection, asked: true, hash: xxh3.New()}
	out.requests = make(chan struct{}, 1)
	go out.readRequests()
	return out.run()
}

// readRequests ends with the connection, or at a request that is out of turn.
func (s *sender) readRequests() {
	defer close(s.requests)
	for {
		if _, err := s.Expect(protocol.KindBlock); err != nil {
			return
		}
		select {
		case s.requests <- struct{}{}:
		default:
			return
		}
	}
}

// awaitRequest returns late if none comes in time.
func (s *sender) awaitRequest(patience time.Duration, late error) error {
	if s.asked {
		return nil
	}
	select {
	case _, s.asked = <-s.requests:
		if !s.asked {
			return errors.New("the command has gone")
		}
		return nil
	case <-time.After(patience):
		return late
	}
}

func (s *sender) run() error {
	for {
		err := s.stint()
		if err != nil && !errors.Is(err, errStintOver) {
			return err
		}
		// The end waits for a request too. Closing a connection with one unread would reset it.
		if err := s.awaitRequest(protocol.UnreadTimeout, protocol.ErrUnasked); err != nil {
			return err
		}
		if err == nil {
			return sendPatiently(s.Conn, protocol.KindScan, s.hash.Sum(nil))
		}
	}
}

// stint sends at least one block, if any is left, since the command has asked for it.
func (s *sender) stint() error {
	if err := s.room.beginScan(s.Conn); err != nil {
		return err
	}
	defer s.room.endScan()
	lease := s.account.Lease()
	defer lease.Release()
	defer func() { s.Out = nil }()
	// The next block may have the greatest value.
	reserve := func() error {
		return whileWaiting(s.Conn, func(ctx context.Context) error { return lease.Await(ctx, scanMemory(format.BlockSize+wire.MaxValue)) })
	}
	var block []byte
	patience := stintWaits
	flush := func() error {
		lease.Set(scanMemory(cap(block)))
		began := time.Now()
		if err := s.awaitRequest(patience, errStintOver); err != nil {
			return err
		}
		patience -= time.Since(began)
		err := s.sendBlock(block)
		block = block[:0]
		return err
	}
	if err := reserve(); err != nil {
		return err
	}
	noticed := time.Now()
	err := s.capture.Scan(s.wanted, s.sent, engine.Visitor{
		Record: func(r *record.Row, place engine.Cursor) error {
			// A partition's expiring IDs lie among all others, so the command may get none for long.
			if of := s.wanted.Of; len(of) > 0 && !bytes.Equal(r.Partition, of) {
				if time.Since(noticed) < protocol.WaitNotice {
					return nil
				}
				noticed = time.Now()
				return sendPatiently(s.Conn, protocol.KindWait, nil)
			}
			if block = r.Append(block); len(block) < format.BlockSize {
				return nil
			}
			if err := flush(); err != nil {
				return err
			}
			s.sent = place.Clone()
			return reserve()
		},
		Interrupt: func() { _ = s.Close() },
	})
	if err == nil && len(block) > 0 {
		err = flush()
	}
	return err
}

func (s *sender) sendBlock(block []byte) error {
	// A scan that never blocks would keep a processor from the replicas for 10 ms at a time.
	defer runtime.Gosched()
	_, _ = s.hash.Write(block)
	s.asked = false
	if err := s.SetWriteDeadline(time.Now().Add(protocol.UnreadTimeout)); err != nil {
		return err
	}
	_, err := s.account.Write(s.Conn, s.Frame(protocol.KindBlock, block), unreadBlock, func() { _ = s.Close() })
	return err
}
