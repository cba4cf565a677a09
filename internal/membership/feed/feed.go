// Package feed is the format of the stream between a node and a member of the
// membership service.
//
// A node keeps a stream to every member, and each sends it a Notice whenever it
// starts or stops leading. So a new leader is known at once, however the old one
// ended. A session is the part of a stream that follows a Hello to the leader,
// and it ends with that leader's term. Outside a session only pings pass.
package feed

import (
	"encoding/json"
	"fmt"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"

	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
)

// Path is where a member accepts streams.
const Path = "/internal/membership/feed"

const (
	// PingEvery is the gap between two pings on a stream.
	PingEvery = time.Second
	// After SilenceLimit a node replaces a stream, which may have died without a word. A change of leader does not wait for it.
	SilenceLimit = 3 * PingEvery
	// DialTimeout ends a node's attempt at a new stream.
	DialTimeout = 2 * time.Second
)

// Up is a message from a node. Its parts apply in the order of the fields.
type Up struct {
	// Node names the sender to a member that does not lead.
	Node    cluster.NodeName `json:"node,omitempty"`
	Hello   *Hello           `json:"hello,omitempty"`
	Reports []cluster.Report `json:"reports,omitempty"`
	// Health makes every message a heartbeat.
	Health cluster.Health `json:"health,omitzero"`
	// Disk comes with a Hello, and whenever it has changed much.
	Disk *cluster.Disk `json:"disk,omitempty"`
	// Calls, unless nil, has the rates of the replicas that take any.
	Calls map[cluster.ShardID]cluster.Calls `json:",omitzero"`
	// Removals is the version of those that the node's folder has stored. It comes with a Hello, and whenever it has changed.
	Removals cluster.MapVersion `json:"removals,omitzero"`
	// Audience asks for the next Update at once, since clients have asked the node for the map lately.
	Audience bool `json:"audience,omitempty"`
	// Asked, unless zero, asks for an Echo, also outside a session. It is the node's monotonic time.
	Asked time.Duration `json:"asked_ns,omitempty"`
}

// Hello starts a session. The node's reports follow, all of them.
type Hello struct {
	Term         uint64               `json:"term"`
	Registration cluster.Registration `json:"registration"`
}

// Down is a message from a member. Besides Heartbeat, Silence, Echo, Irreplaceable, Unheard and NotLeader, one of its fields is set.
type Down struct {
	// Heartbeat, if not zero, is the longest gap that the node may leave between messages.
	Heartbeat time.Duration `json:"heartbeat_ns,omitempty"`
	// Silence, if not zero, is how long a neighbour may be silent before the node reports that.
	Silence time.Duration `json:"silence_ns,omitempty"`
	// Probe asks for a heartbeat now.
	Probe bool `json:"probe,omitempty"`
	// Check comes with a probe. It lists the peers whose links the node is to try for some seconds.
	Check []cluster.Peer `json:"check,omitempty"`
	// Clock is a ping. It has the member's time, in Unix milliseconds.
	Clock int64 `json:"clock,omitempty"`
	// Echo comes with the ping that follows an Asked.
	Echo *Echo `json:"echo,omitempty"`
	// Irreplaceable comes with the leader's pings. It says that no node would take this one's places if its disk were full.
	Irreplaceable bool `json:"irreplaceable,omitempty"`
	// Unheard comes with them too. It says that the node's heartbeats do not arrive.
	Unheard bool    `json:"unheard,omitempty"`
	Notice  *Notice `json:"notice,omitempty"`
	Update  *Update `json:"update,omitempty"`
	// Preview has only the changes that concern the node. Once the shards are placed, one follows
	// every accepted Hello. An Update will repeat it, perhaps much later, and may also overtake it.
	Preview *cluster.Delta `json:"preview,omitempty"`
	// Refusal ends the session. The node may say hello again.
	Refusal string `json:"refusal,omitempty"`
	// NotLeader comes with a refusal that says nothing about the node.
	NotLeader bool `json:"not_leader,omitempty"`
	// Removed comes with a refusal that holds for as long as the node has its folder.
	Removed bool `json:"removed,omitempty"`
	// Close comes with the refusal of a halted service. The node serves no call of these shards until a rebuild.
	Close []cluster.ShardID `json:"close,omitempty"`
}

// Echo has the member's time, in Unix microseconds, at which an Asked arrived. When that left, its clock showed no more.
type Echo struct {
	Asked time.Duration `json:"asked_ns"`
	Clock int64         `json:"clock_us"`
	// Left is the member's time when it sent the echo.
	Left int64 `json:"left_us"`
	// Most has the same for the latest time that most members have reached. Only a leader gives it.
	Most *Echo `json:"most,omitempty"`
}

// Notice is what a member says about itself.
type Notice struct {
	Binding cluster.Binding `json:"binding"`
	// Placed says that the cluster has given its shards to nodes. Until then no map
	// is sent, so that no folder is bound to a cluster which a rebuild may replace.
	Placed bool `json:"placed"`
	// Knows is the highest level that the member's program knows, and Levels are those that it has applied.
	Knows  release.Level  `json:"knows,omitzero"`
	Levels release.Levels `json:"levels,omitzero"`
	// Leading is the term in which it leads, or zero.
	Leading       uint64   `json:"leading"`
	RosterVersion uint64   `json:"roster_version"`
	Members       []string `json:"members"`
}

// Update carries committed changes to the map.
type Update struct {
	Since     cluster.MapVersion `json:"since"`
	Delta     cluster.Delta      `json:"delta"`
	Heartbeat time.Duration      `json:"heartbeat_ns"`
}

// A frame's body is one of these bytes, and then a message as JSON.
const (
	plain      = 1
	compressed = 2

	// Previews are mostly shorter, and so do not wait for the compressor.
	compressFrom = 8 << 10
	maxMessage   = 128 << 20
)

// Neither constructor fails with fixed, valid options.
var (
	compressor = sync.OnceValue(func() *zstd.Encoder {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithLowerEncoderMem(true))
		return e
	})
	expander = sync.OnceValue(func() *zstd.Decoder {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(maxMessage))
		return d
	})
)

// Encode returns a whole frame.
func Encode[M Up | Down](m *M) []byte {
	text, err := json.Marshal(m)
	if err != nil {
		panic(err) // the messages hold nothing that JSON refuses
	}
	frame := transport.BeginFrame(nil, 0)
	if len(text) < compressFrom {
		frame = append(append(frame, plain), text...)
	} else {
		frame = compressor().EncodeAll(text, append(frame, compressed))
	}
	transport.EndFrame(frame)
	return frame
}

// Read returns the next message of a stream.
func Read[M Up | Down](frames *transport.FrameReader) (*M, error) {
	_, body, err := frames.Next()
	if err != nil {
		return nil, err
	}
	return Decode[M](body)
}

// Decode reads a frame's body.
func Decode[M Up | Down](body []byte) (*M, error) {
	if len(body) == 0 || body[0] != plain && body[0] != compressed {
		return nil, fmt.Errorf("the membership feed format %.1x is unknown", body)
	}
	text := body[1:]
	if body[0] == compressed {
		var err error
		if text, err = expander().DecodeAll(text, nil); err != nil {
			return nil, err
		}
	}
	m := new(M)
	return m, json.Unmarshal(text, m)
}
