package take

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"example.com/catena/internal/backup/format"
	"example.com/catena/internal/backup/protocol"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/storage/store/engine"
)

// savedProgress is how far a backup has come. All the pieces that it lists are in the target.
type savedProgress struct {
	Cluster cluster.ID `json:"cluster"`
	// Owner names the command that is at work, if any.
	Owner string    `json:"owner,omitempty"`
	Saved time.Time `json:"saved"`
	// Cut is the name under which the nodes keep it. The rest is empty until there is one.
	Cut      string           `json:"cut,omitempty"`
	Manifest *format.Manifest `json:"manifest,omitempty"`
	Shards   []shardProgress  `json:"shards,omitempty"`
}

type shardProgress struct {
	// FrozenBy is the number of the switch that had the shard frozen at the cut, or zero.
	FrozenBy uint64 `json:"frozen_by,omitzero"`
	Done     bool   `json:"done,omitzero"`
	// Next is where the next piece begins. If it is not portable, it is a place in this Copy.
	Next engine.Cursor `json:"next,omitzero"`
	Copy string        `json:"copy,omitempty"`
	// Portable is the last place from which any copy can go on, and follows so many pieces.
	Portable       engine.Cursor `json:"portable,omitzero"`
	PortablePieces int           `json:"portable_pieces,omitzero"`
}

// turnTo returns where a copy goes on, and the number of the piece that begins there.
func (d *savedProgress) turnTo(shard cluster.ShardID, copy string) (engine.Cursor, int) {
	if s := &d.Shards[shard]; s.Copy != "" && s.Copy != copy {
		return s.Portable, s.PortablePieces
	}
	return d.Shards[shard].Next, len(d.Manifest.Shards[shard].Pieces)
}

// add takes a piece from the place that turnTo gave. It replaces any from there on.
func (d *savedProgress) add(shard cluster.ShardID, copy string, number int, name string, w protocol.Written) {
	s, f := &d.Shards[shard], &d.Manifest.Shards[shard]
	if f.Pieces = f.Pieces[:number]; w.Size > 0 {
		f.Pieces = append(f.Pieces, format.Piece{Name: name, Content: w.Content})
	}
	d.Manifest.Level = max(d.Manifest.Level, w.Level)
	switch {
	case w.Last:
		*s = shardProgress{FrozenBy: s.FrozenBy, Done: true}
		for _, p := range f.Pieces {
			f.Include(p.Content)
		}
	case w.Next.Portable():
		s.Next, s.Copy, s.Portable, s.PortablePieces = w.Next, "", w.Next, len(f.Pieces)
	default:
		s.Next, s.Copy = w.Next, copy
	}
}

// pieces returns the size of each by its name.
func (d *savedProgress) pieces() map[string]int64 {
	sizes := map[string]int64{}
	for i := range d.Shards {
		for _, p := range d.Manifest.Shards[i].Pieces {
			sizes[p.Name] = p.Size
		}
	}
	return sizes
}

func (d *savedProgress) finished() (shards []bool) {
	for _, s := range d.Shards {
		shards = append(shards, s.Done)
	}
	return shards
}

// encode puts a line with a checksum first, since a changed cursor would leave rows out.
func (d *savedProgress) encode() []byte {
	encoded, _ := json.Marshal(d) // its times are this machine's, or were read from JSON
	return slices.Concat(progressSum(encoded), encoded)
}

func progressSum(encoded []byte) []byte { return fmt.Appendf(nil, "%x\n", sha256.Sum256(encoded)) }

func decodeProgress(file []byte) (d *savedProgress, ok bool) {
	at := min(len(progressSum(nil)), len(file))
	if !slices.Equal(file[:at], progressSum(file[at:])) || json.Unmarshal(file[at:], &d) != nil || d == nil {
		return nil, false
	}
	return d, d.Cut == "" || d.Manifest != nil && len(d.Manifest.Shards) == len(d.Shards)
}
