package launch

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/files/durable"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/membership/state"
)

// Settings are the flags that a folder keeps for good. Zero stands for the
// folder's own value, or in a new folder for the default.
type Settings struct {
	Nodes     int           `json:"nodes" placeholder:"5" help:"Number of storage nodes."`
	Shards    int           `json:"shards" placeholder:"16" help:"Number of shards."`
	Replicas  int           `json:"replicas" placeholder:"3" help:"Copies of each shard."`
	MinCopies int           `json:"min_copies" placeholder:"2" help:"Fewest copies with which a shard takes writes; at most --replicas."`
	Racks     int           `json:"racks" placeholder:"N" help:"Number of racks to deal the nodes into (default: one for each node)."`
	IDWindow  time.Duration `json:"id_window_ns" name:"id-window" placeholder:"1h" help:"How long an expiring request ID is remembered."`
	Port      int           `json:"port" placeholder:"7400" help:"The first node's port. The other nodes and then the membership service follow it."`

	AwaitRestore bool `json:"await_restore,omitempty" help:"Serve no call until a backup has been restored into the new cluster."`
}

// WithDefaults fills in what is zero.
func (s Settings) WithDefaults() Settings {
	s.Nodes = cmp.Or(s.Nodes, 5)
	s.Shards = cmp.Or(s.Shards, 16)
	s.Replicas = cmp.Or(s.Replicas, 3)
	s.MinCopies = cmp.Or(s.MinCopies, min(2, s.Replicas))
	s.Racks = cmp.Or(s.Racks, s.Nodes)
	s.IDWindow = cmp.Or(s.IDWindow, time.Hour)
	s.Port = cmp.Or(s.Port, 7400)
	return s
}

type flag struct {
	name  string
	value int64
	text  any
}

func (s Settings) flags() []flag {
	number := func(name string, n int) flag { return flag{name, int64(n), n} }
	return []flag{
		number("--nodes", s.Nodes), number("--shards", s.Shards), number("--replicas", s.Replicas),
		number("--min-copies", s.MinCopies), number("--racks", s.Racks), number("--port", s.Port),
		{"--id-window", int64(s.IDWindow), s.IDWindow},
	}
}

// Check refuses settings that no cluster can run with.
func (s Settings) Check() error {
	for _, f := range s.flags() {
		if f.value <= 0 {
			return fmt.Errorf("%s is %v; it must be positive", f.name, f.text)
		}
	}
	switch {
	case s.Replicas > s.Nodes:
		return fmt.Errorf("%d replicas need %[1]d nodes, and there are %d; lower --replicas or raise --nodes", s.Replicas, s.Nodes)
	case s.MinCopies > s.Replicas:
		return fmt.Errorf("--min-copies is %d; it must be at most --replicas, which is %d", s.MinCopies, s.Replicas)
	case s.Shards > cluster.MaxShards:
		return fmt.Errorf("--shards is %d; the limit is %d", s.Shards, cluster.MaxShards)
	case s.Racks > s.Nodes:
		return fmt.Errorf("--racks is %d; it must be at most --nodes, which is %d", s.Racks, s.Nodes)
	case s.Nodes > math.MaxUint16 || s.Port > math.MaxUint16-s.Nodes-Members+1:
		return fmt.Errorf("--port is %d, which leaves too few ports for %d nodes and %d members", s.Port, s.Nodes, Members)
	}
	return state.CheckSettings(cluster.Settings{Shards: s.Shards, Replicas: s.Replicas, MinCopies: s.MinCopies, IDWindow: s.IDWindow})
}

// agreeWith names each flag that was given with another value than kept.
func (s Settings) agreeWith(kept Settings) error {
	var conflicts []error
	for i, given := range s.flags() {
		if want := kept.flags()[i]; given.value != 0 && given.value != want.value {
			conflicts = append(conflicts, fmt.Errorf("%s is %v, but this cluster was made with %v; leave the flag out, or use another --dir", given.name, given.text, want.text))
		}
	}
	if s.AwaitRestore && !kept.AwaitRestore {
		conflicts = append(conflicts, errors.New("--await-restore is for a new cluster, and this one was made without it; leave the flag out, or use another --dir"))
	}
	return errors.Join(conflicts...)
}

const (
	settingsName   = "up.json"
	settingsFormat = 1
)

type settingsFile struct {
	Format int `json:"format"`
	Settings
}

// settingsFor returns the settings for a folder, and whether the folder is new.
func settingsFor(dir string, given Settings) (_ Settings, isNew bool, _ error) {
	path := filepath.Join(dir, settingsName)
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		s := given.WithDefaults()
		return s, true, s.Check()
	} else if err != nil {
		return Settings{}, false, err
	}
	kept, err := parseSettings(text)
	if err != nil {
		return Settings{}, false, fmt.Errorf("read %s: %w", path, err)
	}
	return kept, false, given.agreeWith(kept)
}

func parseSettings(text []byte) (Settings, error) {
	var file settingsFile
	if err := json.Unmarshal(bytes.TrimPrefix(text, []byte("\ufeff")), &file); err != nil {
		return Settings{}, err
	}
	if file.Format != settingsFormat {
		return Settings{}, fmt.Errorf("the format %d is unknown; this program reads format %d", file.Format, settingsFormat)
	}
	return file.Settings, file.Check()
}

func saveSettings(dir string, s Settings) error {
	text, err := json.MarshalIndent(settingsFile{settingsFormat, s}, "", "  ")
	if err != nil {
		return err
	}
	if err := durable.MakeDir(vfs.Default, dir); err != nil {
		return err
	}
	return durable.ReplaceFile(vfs.Default, filepath.Join(dir, settingsName), append(text, '\n'))
}
