// Package retire ends a cluster's service for good, and deletes none of its data.
//
// Each node and each member of the membership service gets a file in its folder. A
// server that has it opens nothing else there, and only tells callers that the cluster is
// retired. So no start, recovery or rebuild can undo a retirement, whoever else is up.
//
// Invariants:
//   - A server counts as retired only once it has answered as one. It has then synced the file and stopped serving.
//   - Each file lists all servers, so a retirement can be finished from any that has one.
package retire

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/files/durable"
	"example.com/catena/internal/base/protocol/cluster"
)

// File is in the folder of a retired server, and holds a Record as JSON.
const File = "retired"

// Server is a node, or without a name a member of the membership service.
type Server struct {
	Node    cluster.NodeName `json:"node,omitempty"`
	Address string           `json:"address"`
}

// name is what operators know the server by.
func (s Server) name() string { return cmp.Or(string(s.Node), s.Address) }

// String stays the same when a node moves to another address.
func (s Server) String() string {
	if s.Node == "" {
		return "member " + s.name()
	}
	return "node " + s.name()
}

// Record describes a retirement.
type Record struct {
	Cluster cluster.ID `json:"cluster"`
	// Group is the ID that the members were founded with. One that starts alone knows no other.
	Group   cluster.ID `json:"group,omitempty"`
	Servers []Server   `json:"servers"`
	// Keeper is the server that has stored the record.
	Keeper Server `json:"keeper,omitzero"`
}

// add takes in the servers that r lacks.
func (r *Record) add(servers []Server) {
	known := map[string]bool{}
	r.Servers = slices.DeleteFunc(slices.Concat(r.Servers, servers), func(s Server) bool {
		repeated := known[s.String()]
		known[s.String()] = true
		return repeated
	})
}

func (r *Record) store(fsys vfs.FS, dir string) error {
	data, err := json.Marshal(r)
	if err != nil {
		return err
	}
	return durable.ReplaceFile(fsys, filepath.Join(dir, File), append(data, '\n'))
}

// load returns nil for a folder that is not retired.
func load(dir string) (*Record, error) {
	path, r := filepath.Join(dir, File), new(Record)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("data folder %q: %w", dir, err)
	}
	if err := json.Unmarshal(data, r); err != nil {
		return nil, fmt.Errorf("%s marks this server as retired, and is damaged: %w", path, err)
	}
	return r, nil
}
