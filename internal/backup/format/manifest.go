package format

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"example.com/catena/internal/backup/retry"
	"example.com/catena/internal/backup/target"
	"example.com/catena/internal/base/files/owned"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/storage/store/engine"
	"example.com/catena/internal/storage/store/ids"
	"example.com/catena/internal/storage/store/record"
)

// A format numbers the layout of the manifest and of the files. See internal/backup/format/FORMAT.md.
const (
	// BlockFormat is that of the blocks which nodes send and take, and of a backup with one file for each shard.
	BlockFormat = 2
	// FirstFormat differs only in that all its request IDs have short fingerprints.
	FirstFormat = 1
	// PiecedFormat has any number of files for each shard.
	PiecedFormat = 3

	ManifestFile = "manifest.json"
)

// NewPieceName is never the same twice, so a write that was given up on cannot replace a later one.
func NewPieceName(shard cluster.ShardID, number int) string {
	return fmt.Sprintf("shard-%05d-%06d-%.12s.zst", shard, number, rand.Text())
}

// PiecePattern matches the names of NewPieceName.
const PiecePattern = `shard-\d+-\d+-[A-Z2-7]+\.zst`

var pieceNames = owned.Matching(PiecePattern)

// Manifest describes a backup.
type Manifest struct {
	Format  int        `json:"format"`
	Cluster cluster.ID `json:"cluster"`
	// Taken is for people, and decides nothing.
	Taken time.Time `json:"taken"`
	// Shards is indexed by the shards of the cluster that was copied.
	Shards []ShardFile `json:"shards"`
	// Level is the least of a cluster that takes the backup: the highest of any shard at the cut. Only one
	// of level 1 goes by its rows instead, and has zero if release 0.5.0 can hold them all.
	Level release.Level `json:"level,omitzero"`
	// Expiry is zero if the nodes were of release 0.5.0 or earlier.
	Expiry Expiry `json:"id_expiry,omitzero"`
	// Checksum covers all the other fields but Expiry and the shards' times, earliest calls and losses. It is also the backup's name in a restore.
	Checksum string `json:"checksum,omitempty"`
	// CallsChecksum covers the shards' earliest calls and losses, which release 0.6.0 does not read.
	CallsChecksum string `json:"earliest_calls_checksum,omitempty"`
}

// ShardFile describes one shard's rows. From PiecedFormat on it has Ranges and Pieces, and no SHA256 of its own.
type ShardFile struct {
	engine.Summary
	Content
	// Ranges are the hashes that it owned.
	Ranges []cluster.HashRange `json:"ranges,omitempty"`
	Pieces []Piece             `json:"pieces,omitempty"`
}

// Piece is a file with the rows of a shard that follow those of the piece before.
type Piece struct {
	Name string `json:"name"`
	Content
}

// Content describes what a file holds.
type Content struct {
	Counts
	Size   int64  `json:"size"`
	SHA256 string `json:"sha256,omitempty"`
}

// Include adds another's counts and size.
func (c *Content) Include(other Content) {
	c.Keys, c.IDs, c.Others, c.Size = c.Keys+other.Keys, c.IDs+other.IDs, c.Others+other.Others, c.Size+other.Size
}

// Counts are numbers of records.
type Counts struct {
	Keys   int64 `json:"keys"`
	IDs    int64 `json:"request_ids"`
	Others int64 `json:"other_rows,omitzero"`
}

// Rows returns the number of rows of all kinds.
func (c Counts) Rows() uint64 { return uint64(c.Keys + c.IDs + c.Others) }

// Total sums up the files.
func (m *Manifest) Total() (counts Counts, size int64) {
	var total Content
	for _, f := range m.Shards {
		total.Include(f.Content)
	}
	return total.Counts, total.Size
}

// PiecesOf lists a shard's files in order.
func (m *Manifest) PiecesOf(shard cluster.ShardID) []Piece {
	if m.Format < PiecedFormat {
		return []Piece{{shardFile(shard), m.Shards[shard].Content}}
	}
	return m.Shards[shard].Pieces
}

// ShardTime is the latest of the shards', or zero at level 0.
func (m *Manifest) ShardTime() ids.Millis { return m.Carried().Time }

// Carried joins all shards', since a shard of another cluster may inherit from any of them.
func (m *Manifest) Carried() (all record.Carried) {
	for _, f := range m.Shards {
		all = all.Join(f.Carried)
	}
	return all
}

func (m *Manifest) sumCalls() string {
	if all := m.Carried(); all.Earliest == 0 && all.Lost == 0 && all.Checked == 0 {
		return ""
	}
	text := []byte(m.Checksum)
	for _, f := range m.Shards {
		if text = fmt.Appendf(text, " %d", f.Earliest); f.Lost != 0 {
			text = fmt.Appendf(text, "/%d", f.Lost)
		}
		if f.Checked != 0 {
			text = fmt.Appendf(text, "+%d", f.Checked)
		}
	}
	return fmt.Sprintf("%x", sha256.Sum256(text))
}

func (m Manifest) sum() string {
	m.Checksum, m.CallsChecksum, m.Expiry = "", "", Expiry{}
	m.Shards = slices.Clone(m.Shards)
	for i := range m.Shards {
		m.Shards[i].Time, m.Shards[i].Earliest, m.Shards[i].Lost, m.Shards[i].Checked = 0, 0, 0, 0
	}
	encoded, _ := json.Marshal(m) // a time that was read from JSON can be written as JSON
	sum := sha256.Sum256(encoded)
	return hex.EncodeToString(sum[:])
}

// Seal sets the checksums, and returns the file.
func (m *Manifest) Seal() []byte {
	m.Checksum = m.sum()
	m.Expiry, m.CallsChecksum = m.Expiry.sealed(m), m.sumCalls()
	encoded, _ := json.MarshalIndent(m, "", "  ") // as in sum
	return append(encoded, '\n')
}

// ErrNoManifest says that a target holds no finished backup.
var ErrNoManifest = errors.New("has no " + ManifestFile)

// ReadManifest reads and checks the manifest of a backup.
func ReadManifest(ctx context.Context, t target.Target) (*Manifest, error) {
	encoded, err := target.Read(ctx, t, ManifestFile)
	if errors.Is(err, fs.ErrNotExist) {
		if names, err := t.List(ctx); err == nil && len(names) == 0 {
			return nil, retry.Final(fmt.Errorf("there is no backup: %v is missing or empty, and so %w", t, ErrNoManifest))
		}
		return nil, retry.Final(fmt.Errorf("%v %w, so it is not a backup, or one that was never finished", t, ErrNoManifest))
	} else if err != nil {
		return nil, err
	}
	m, err := decodeManifest(encoded)
	if err != nil {
		return nil, retry.Final(fmt.Errorf("%s %w", target.Path(t, ManifestFile), err))
	}
	return m, nil
}

func decodeManifest(encoded []byte) (*Manifest, error) {
	m := new(Manifest)
	// Another format may have other types in its fields, which stops none of the rest from being read.
	err := json.Unmarshal(bytes.TrimPrefix(encoded, []byte("\uFEFF")), m)
	switch {
	case m.Format > PiecedFormat:
		return nil, fmt.Errorf("has format %d, and this version knows only formats %d to %d", m.Format, FirstFormat, PiecedFormat)
	case err != nil:
		return nil, fmt.Errorf("is damaged: %w", err)
	case m.Checksum != m.sum() || m.Expiry != m.Expiry.sealed(m) || m.CallsChecksum != m.sumCalls() || m.Format < FirstFormat || len(m.Shards) == 0:
		return nil, errors.New("is damaged: its checksum does not match")
	}
	for _, f := range m.Shards {
		if i := slices.IndexFunc(f.Pieces, func(p Piece) bool { return !pieceNames.Has(p.Name) }); i >= 0 {
			return nil, fmt.Errorf("is damaged: no piece can be named %.80q", f.Pieces[i].Name)
		}
	}
	return m, nil
}
