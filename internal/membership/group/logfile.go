package group

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"strconv"
	"strings"

	"go.etcd.io/raft/v3/raftpb"

	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/base/protocol/wire"
)

// The log file is a line that names its format, and then records. A record is
// the length of its body and the body's CRC-32C, both 32 bits little-endian,
// and the body. The first holds the charter and a snapshot. Each later one
// holds a hard state and entries, which replace any at the same indexes.
const (
	formatPrefix = "catena membership log "
	recordHeader = 8
)

// logFormat is the first line of a folder's log once that level is pinned.
func logFormat(pinned release.Level) string { return fmt.Sprint(formatPrefix, 1+int(pinned)) }

var errFormat = errors.New("start this member with the cluster's release")

func decodeFormat(line string) (pinned release.Level, err error) {
	for level := range release.Highest + 1 {
		if line == logFormat(level) {
			return level, nil
		}
	}
	err = fmt.Errorf("the disk format %.40q is unknown; this program reads up to %q", line, logFormat(release.Highest))
	if _, bad := strconv.Atoi(strings.TrimPrefix(line, formatPrefix)); bad == nil {
		err = fmt.Errorf("%w: %w", err, errFormat)
	}
	return 0, err
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// contents is what a log file says.
type contents struct {
	pinned   release.Level
	charter  Charter
	snapshot raftpb.Snapshot
	hard     raftpb.HardState
	entries  []raftpb.Entry
}

func (c *contents) encode() []byte {
	first := append(wire.AppendBytes(nil, mustJSON(c.charter)), mustMarshal(&c.snapshot)...)
	return appendProgress(appendRecord([]byte(logFormat(c.pinned)+"\n"), first), c.hard, c.entries)
}

func appendProgress(b []byte, hard raftpb.HardState, entries []raftpb.Entry) []byte {
	body := wire.AppendBytes(nil, mustMarshal(&hard))
	for i := range entries {
		body = wire.AppendBytes(body, mustMarshal(&entries[i]))
	}
	return appendRecord(b, body)
}

func appendRecord(b, body []byte) []byte {
	b = binary.LittleEndian.AppendUint32(b, uint32(len(body)))
	b = binary.LittleEndian.AppendUint32(b, crc32.Checksum(body, castagnoli))
	return append(b, body...)
}

// cutRecord returns a nil body if b does not start with an intact record.
func cutRecord(b []byte) (body, rest []byte) {
	if len(b) < recordHeader {
		return nil, b
	}
	size := uint64(binary.LittleEndian.Uint32(b))
	if size == 0 || size > uint64(len(b)-recordHeader) {
		return nil, b
	}
	body = b[recordHeader:][:size]
	if crc32.Checksum(body, castagnoli) != binary.LittleEndian.Uint32(b[4:]) {
		return nil, b
	}
	return body, b[recordHeader+size:]
}

// decodeLog reads up to the first record that is torn or damaged, and says how
// many bytes it left. What remains is an older disk, which every start allows for.
func decodeLog(file []byte) (c *contents, dropped int, err error) {
	format, rest, _ := bytes.Cut(file, []byte("\n"))
	pinned, err := decodeFormat(string(format))
	if err != nil {
		return nil, 0, err
	}
	body, rest := cutRecord(rest)
	if body == nil {
		return nil, 0, errors.New("the snapshot is damaged")
	}
	c = &contents{pinned: pinned}
	d := wire.NewDecoder(body)
	if err := errors.Join(json.Unmarshal(d.Bytes(), &c.charter), c.snapshot.Unmarshal(d.Rest())); err != nil {
		return nil, 0, err
	}
	for {
		if body, rest = cutRecord(rest); body == nil {
			break
		}
		if err := c.addProgress(body); err != nil {
			return nil, 0, err
		}
	}
	c.hard.Commit = max(c.hard.Commit, c.snapshot.Metadata.Index)
	c.hard.Term = max(c.hard.Term, c.snapshot.Metadata.Term)
	if c.snapshot.Metadata.Index == 0 || c.hard.Commit-c.snapshot.Metadata.Index > uint64(len(c.entries)) {
		return nil, 0, errors.New("committed entries are missing")
	}
	return c, len(rest), nil
}

func (c *contents) addProgress(body []byte) error {
	d := wire.NewDecoder(body)
	c.hard = raftpb.HardState{}
	if err := c.hard.Unmarshal(d.Bytes()); err != nil {
		return err
	}
	for d.More() {
		var e raftpb.Entry
		if err := e.Unmarshal(d.Bytes()); err != nil {
			return err
		}
		base := c.snapshot.Metadata.Index
		if e.Index <= base || e.Index-base-1 > uint64(len(c.entries)) {
			return fmt.Errorf("entry %d is out of order", e.Index)
		}
		c.entries = append(c.entries[:e.Index-base-1], e)
	}
	return d.Err()
}
