package protocol

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"example.com/catena/internal/backup/format"
	"example.com/catena/internal/backup/retry"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/engine"
	"example.com/catena/internal/storage/store/ids"
	"example.com/catena/internal/storage/store/record"
)

// Both paths take the parameter "shard", and are served by that shard's head.
const (
	// CutPath is a connection that carries messages. It also takes "hold_ms", and in "keep" the name of a cut that all replicas are to keep.
	CutPath = "/admin/v1/cut"
	// RestorePath takes a POST of what record.EncodeStep returns, and answers with a RestoreAnswer.
	RestorePath = "/admin/v1/restore"
)

// Any node serves these connections.
const (
	// KeepPath takes any number of kindCall with a reminder, and answers each with a list of HeldCut.
	KeepPath = "/admin/v1/kept-cuts"
	// JobPath takes one kindCall with a job. Any number of KindWait and KindBlock come before the answer, which is a JobResult.
	JobPath = "/admin/v1/backup-job"
)

// Kind is the first byte of a message.
type Kind byte

// The command sends these three in order, and the node answers each with one of the same kind.
const (
	KindPause Kind = iota + 1
	KindCut        // carries a speaks, and the answer is a Part, both as JSON
	// KindScan carries a ScanRequest as JSON. Any number of KindBlock come
	// before the answer, which is a hash of them.
	KindScan
	// KindBlock carries encoded records. The command answers each with an empty one, once it is ready for more.
	KindBlock
	KindError // a text that replaces any answer
	// KindWait from the node says that the scan still waits for a slot or for memory. From the
	// command it comes before KindScan, and says that the part is still wanted.
	KindWait
	// kindCall carries JSON.
	kindCall
)

// Speaks names the newest format of a backup that the sender knows. The command and the nodes may be of
// different releases, and a node that stored records of a later format would misread their request IDs.
type Speaks struct {
	Format int `json:"format"`
}

// Newest is the first one for a sender that names none.
func (s Speaks) Newest() int { return max(s.Format, format.FirstFormat) }

// ScanRequest is the body of KindScan.
type ScanRequest struct {
	engine.Selection
	Speaks
}

// RestoreAnswer is a shard's state after a request to RestorePath.
type RestoreAnswer struct {
	record.Origin
	Speaks
	// Shards is one more than the highest shard that the range table names.
	Shards int `json:"shards,omitzero"`
	// Locks is set from level 2 on.
	Locks *record.Locks `json:"locks,omitempty"`
	// Checked is past the end of the shard's last check after a loss, from level 3 on.
	Checked ids.Millis `json:"checked_ms,omitzero"`
}

// Conn is either end of a connection to CutPath.
type Conn struct {
	net.Conn
	Shard  cluster.ShardID
	frames *transport.FrameReader
	Out    []byte
}

// NewConn wraps a connection whose frames name that shard.
func NewConn(conn net.Conn, shard cluster.ShardID) *Conn {
	return &Conn{Conn: conn, Shard: shard, frames: transport.NewFrameReader(conn)}
}

// Frame is valid until the next one.
func (s *Conn) Frame(k Kind, body []byte) []byte {
	s.Out = append(append(transport.BeginFrame(s.Out[:0], s.Shard), byte(k)), body...)
	transport.EndFrame(s.Out)
	return s.Out
}

// Send writes one message, under whatever deadline is set.
func (s *Conn) Send(k Kind, body []byte) error {
	_, err := s.Write(s.Frame(k, body))
	return err
}

// Receive reads one message, and turns KindError into an error.
func (s *Conn) Receive() (Kind, []byte, error) {
	_, frame, err := s.frames.Next()
	switch {
	case err == io.EOF:
		return 0, nil, errors.New("the connection was closed")
	case err != nil:
		return 0, nil, err
	case len(frame) == 0:
		return 0, nil, errors.New("a message is empty")
	case Kind(frame[0]) == KindError:
		return 0, nil, errors.New(string(frame[1:]))
	}
	return Kind(frame[0]), frame[1:], nil
}

// Expect is Receive for a message that must be of one kind.
func (s *Conn) Expect(want Kind) ([]byte, error) {
	k, body, err := s.Receive()
	if err == nil && k != want {
		err = wrongKind(k, want)
	}
	return body, err
}

func wrongKind(got, want Kind) error {
	return fmt.Errorf("a message of kind %d came instead of kind %d", got, want)
}

// Ask sends a message, and waits for its answer.
func (s *Conn) Ask(k Kind, body []byte, patience time.Duration) ([]byte, error) {
	if err := errors.Join(s.SetDeadline(time.Now().Add(patience)), s.Send(k, body)); err != nil {
		return nil, err
	}
	return s.Expect(k)
}

// SendCall sends v as JSON.
func (s *Conn) SendCall(v any) error {
	body, err := json.Marshal(v)
	if err != nil {
		return err
	}
	return errors.Join(s.SetWriteDeadline(time.Now().Add(retry.CallTimeout)), s.Send(kindCall, body))
}

// ExpectCall decodes what the other end has sent with SendCall.
func (s *Conn) ExpectCall(v any, patience time.Duration) error {
	if err := s.SetReadDeadline(time.Now().Add(patience)); err != nil {
		return err
	}
	body, err := s.Expect(kindCall)
	if err != nil {
		return err
	}
	return json.Unmarshal(body, v)
}

// HeaderFor names the cluster that a request is meant for, and the sender's level.
func HeaderFor(id cluster.ID) http.Header {
	return wire.WithLevel(http.Header{transport.ClusterHeader: {string(id)}})
}

// PostForShard makes one request about a shard, and decodes the JSON of its answer.
func PostForShard(ctx context.Context, client *http.Client, id cluster.ID, url string, shard cluster.ShardID, payload []byte, into any) error {
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(payload))
	if err != nil {
		return err
	}
	query := req.URL.Query()
	query.Set("shard", fmt.Sprint(shard))
	req.Header, req.URL.RawQuery = HeaderFor(id), query.Encode()
	resp, err := transport.Fetch(client, req)
	if err != nil {
		return err
	}
	defer resp.Close()
	answer, err := io.ReadAll(resp)
	if err != nil {
		return err
	}
	return json.Unmarshal(answer, into)
}

// ClaimPath is RestorePath for a shard that is also to claim the ranges which it has lost.
const (
	ClaimParameter = "claim"
	ClaimPath      = RestorePath + "?" + ClaimParameter
)
