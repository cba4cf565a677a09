package bulk

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"example.com/catena/internal/base/memory/buffer"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
)

// A source that sends no entries for this long, or whose link falls this far behind, is given up.
const entriesPatience = 2 * time.Second

// Client fetches copies.
type Client struct {
	self    cluster.NodeName
	readLog ReadLog
	network *transport.Network
	http    *http.Client
	newest  func() *cluster.Map
	levels  func() release.Levels
	waits   waits
}

// NewClient returns a client that finds nodes on the newest map, and reads
// self's entries with readLog. levels returns those of self's folder.
func NewClient(self cluster.NodeName, readLog ReadLog, network *transport.Network, newest func() *cluster.Map, levels func() release.Levels) *Client {
	return &Client{self: self, readLog: readLog, network: network, http: network.HTTPClient(), newest: newest, levels: levels}
}

// Batch is what one read of a log brings.
type Batch struct {
	Entries []cluster.Entry
	// CopySize is about the bytes of the source's database, if that is another node.
	CopySize int64
}

// Entries is ReadLog on source.
func (c *Client) Entries(ctx context.Context, source cluster.Peer, shard cluster.ShardID, span cluster.Span) (Batch, error) {
	if source.Node == c.self {
		entries, err := c.readLog(shard, span)
		return Batch{Entries: entries}, err
	}
	from := origin{source.Node, shard}
	lenience := c.waits.lenience(from)
	path := fmt.Sprintf("%s?shard=%d&first=%d&last=%d", entriesPath, shard, span.First, span.Last)
	summed := c.levels().InForce >= release.Level3
	if summed {
		path += "&" + withSums
	}
	stream, err := c.request(ctx, http.MethodGet, source.Node, path, entriesPatience)
	if err != nil {
		return Batch{}, err
	}
	defer stream.Close()
	// One entry can be larger than the fetch's reservation, and a buffer that grows would hold it more than twice.
	size := int(min(stream.length, transport.MaxFrame)) + bytes.MinRead
	buffer.MakeRoom(size)
	body := bytes.NewBuffer(make([]byte, 0, size))
	_, err = body.ReadFrom(io.LimitReader(&pieceReader{ReadCloser: stream, gauge: newGauge(entriesPatience, lenience)}, transport.MaxFrame))
	if c.waits.note(from, lenience, err); err != nil {
		return Batch{}, err
	}
	return decodeBatch(body.Bytes(), summed)
}

// Request calls a path on a node of this cluster. It fails, as does reading
// the answer, when the node has been silent for patience.
func (c *Client) Request(ctx context.Context, method string, node cluster.NodeName, path string, patience time.Duration) (io.ReadCloser, error) {
	s, err := c.request(ctx, method, node, path, patience)
	if err != nil {
		return nil, err
	}
	return s, nil
}

func (c *Client) request(ctx context.Context, method string, node cluster.NodeName, path string, patience time.Duration) (*stream, error) {
	m := c.newest()
	if m == nil || m.Nodes[node].Address == "" {
		return nil, fmt.Errorf("node %q is not on the map", node)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	s := &stream{cancel: cancel, patience: patience, body: http.NoBody}
	s.timer = time.AfterFunc(patience, func() { cancel(fmt.Errorf("node %q was silent for %v", node, patience)) })
	if err := s.open(ctx, c.http, method, c.network.URL(m.Nodes[node].Address, path), m.Cluster, c.levels().Pinned); err != nil {
		_ = s.Close()
		return nil, err
	}
	return s, nil
}

type stream struct {
	body     io.ReadCloser
	length   int64
	cancel   context.CancelCauseFunc
	timer    *time.Timer
	patience time.Duration
}

func (s *stream) open(ctx context.Context, client *http.Client, method, url string, id cluster.ID, level release.Level) error {
	req, err := http.NewRequestWithContext(ctx, method, url, nil)
	if err != nil {
		return err
	}
	req.Header.Set(transport.ClusterHeader, string(id))
	req.Header.Set(levelHeader, strconv.Itoa(int(level)))
	body, length, err := transport.FetchWithLength(client, req)
	if err == nil {
		s.body, s.length = body, length
	}
	return err
}

// Read runs the timer only while it waits, so a slow reader is not taken for a silent source.
func (s *stream) Read(p []byte) (int, error) {
	s.timer.Reset(s.patience)
	defer s.timer.Stop()
	return s.body.Read(p)
}

func (s *stream) Close() error {
	s.timer.Stop()
	defer s.cancel(nil)
	return s.body.Close()
}
