package backup

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/transport"
	"example.com/catena/internal/storage/store"
)

// Both paths take the parameter "shard", and are served by that shard's head.
const (
	// cutPath is a stream of messages. It also takes "hold_ms", and in "keep" the name of a cut that all replicas are to keep.
	cutPath = "/admin/v1/cut"
	// restorePath takes a POST of what store.EncodeStep returns, and answers with a restoreAnswer.
	restorePath = "/admin/v1/restore"
)

// Any node serves these streams, from level 1 on.
const (
	// keepPath takes any number of kindCall with a reminder, and answers each with a list of heldCut.
	keepPath = "/admin/v1/kept-cuts"
	// jobPath takes one kindCall with a job. Any number of kindWait and kindBlock come before the answer, which is a jobResult.
	jobPath = "/admin/v1/backup-job"
)

// kind is the first byte of a message.
type kind byte

// The command sends these three in order, and the node answers each with one of the same kind.
const (
	kindPause kind = iota + 1
	kindCut        // carries a speaks, and the answer is a Part, both as JSON
	// kindScan carries a scanRequest as JSON. Any number of kindBlock come
	// before the answer, which is a hash of them.
	kindScan
	// kindBlock carries encoded records. The command answers each with an empty one, once it is ready for more.
	kindBlock
	kindError // a text that replaces any answer
	// kindWait from the node says that the scan still waits for a slot or for memory. From the
	// command it comes before kindScan, and says that the part is still wanted.
	kindWait
	// kindCall carries JSON.
	kindCall
)

// speaks names the newest format of a backup that the sender knows. The command and the nodes may be of
// different releases, and a node that stored records of a later format would misread their request IDs.
type speaks struct {
	Format int `json:"format"`
}

// format is the first one for a sender that names none.
func (s speaks) format() int { return max(s.Format, firstFormat) }

type scanRequest struct {
	store.Selection
	speaks
}

type restoreAnswer struct {
	store.Origin
	speaks
	// Shards is one more than the highest shard that the range table names.
	Shards int `json:"shards,omitzero"`
	// Locks is set from level 2 on.
	Locks *store.Locks `json:"locks,omitempty"`
}

// blockSize is the size past which a block takes no further record.
const blockSize = 256 << 10

// stream is either end of a connection to cutPath.
type stream struct {
	net.Conn
	shard  cluster.ShardID
	frames *transport.FrameReader
	out    []byte
}

func newStream(conn net.Conn, shard cluster.ShardID) *stream {
	return &stream{Conn: conn, shard: shard, frames: transport.NewFrameReader(conn)}
}

// frame is valid until the next one.
func (s *stream) frame(k kind, body []byte) []byte {
	s.out = append(append(transport.BeginFrame(s.out[:0], s.shard), byte(k)), body...)
	transport.EndFrame(s.out)
	return s.out
}

func (s *stream) send(k kind, body []byte) error {
	_, err := s.Write(s.frame(k, body))
	return err
}

func (s *stream) receive() (kind, []byte, error) {
	_, frame, err := s.frames.Next()
	switch {
	case err == io.EOF:
		return 0, nil, errors.New("the connection was closed")
	case err != nil:
		return 0, nil, err
	case len(frame) == 0:
		return 0, nil, errors.New("a message is empty")
	case kind(frame[0]) == kindError:
		return 0, nil, errors.New(string(frame[1:]))
	}
	return kind(frame[0]), frame[1:], nil
}

func (s *stream) expect(want kind) ([]byte, error) {
	k, body, err := s.receive()
	if err == nil && k != want {
		err = wrongKind(k, want)
	}
	return body, err
}

func wrongKind(got, want kind) error {
	return fmt.Errorf("a message of kind %d came instead of kind %d", got, want)
}

// ask sends a message, and waits for its answer.
func (s *stream) ask(k kind, body []byte, patience time.Duration) ([]byte, error) {
	if err := errors.Join(s.SetDeadline(time.Now().Add(patience)), s.send(k, body)); err != nil {
		return nil, err
	}
	return s.expect(k)
}

func (s *stream) sendCall(v any) error {
	body, err := json.Marshal(v)
	if err != nil {
		return err
	}
	return errors.Join(s.SetWriteDeadline(time.Now().Add(callTimeout)), s.send(kindCall, body))
}

func (s *stream) expectCall(v any, patience time.Duration) error {
	if err := s.SetReadDeadline(time.Now().Add(patience)); err != nil {
		return err
	}
	body, err := s.expect(kindCall)
	if err != nil {
		return err
	}
	return json.Unmarshal(body, v)
}
