package replica

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/files/durable"
	"example.com/catena/internal/base/protocol/cluster"
)

// catalogFile lies beside the shards' folders. It holds shard numbers and then
// their CRC-32, each in 32 bits, little-endian.
const catalogFile = "databases-1"

// catalog lists the shards that have a database. It tells a copy that is only
// a log from one whose database is lost, with entries that the log has forgotten.
// A shard is listed before its database takes anything.
type catalog struct {
	fs   vfs.FS
	path string

	mu      sync.Mutex
	shards  map[cluster.ShardID]bool
	version int

	// saving lets one write cover all the changes that waited for the last.
	saving sync.Mutex
	saved  int
}

// openCatalog keeps those of the log's shards that are listed. If the file is missing or damaged, the log alone judges.
func openCatalog(fsys vfs.FS, dir string, log Log) (*catalog, error) {
	c := &catalog{fs: fsys, path: fsys.PathJoin(dir, catalogFile), shards: map[cluster.ShardID]bool{}, version: 1}
	data, err := durable.ReadFile(fsys, c.path)
	if err != nil && !durable.Lost(err) {
		return nil, fmt.Errorf("read the list of databases: %w", err)
	}
	listed, intact := decodeCatalog(data)
	for _, shard := range log.Shards() {
		if intact && slices.Contains(listed, shard) || !intact && restsOnDatabase(log.Shard(shard)) {
			c.shards[shard] = true
		}
	}
	return c, c.save(c.version)
}

// restsOnDatabase reports whether only a database can say where a copy's history ends. A log that has
// entries says so itself, and Floor tells whether it has let go of earlier ones. The first release's logs have no Floor.
func restsOnDatabase(log ShardLog) bool {
	history, spans := log.Held()
	return len(history.Table) > 0 && len(spans) == 0
}

func (c *catalog) has(shard cluster.ShardID) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.shards[shard]
}

// set returns once the change is durable.
func (c *catalog) set(shard cluster.ShardID, listed bool) error {
	c.mu.Lock()
	if c.shards[shard] != listed {
		c.version++
	}
	if delete(c.shards, shard); listed {
		c.shards[shard] = true
	}
	version := c.version
	c.mu.Unlock()
	return c.save(version)
}

func (c *catalog) save(atLeast int) error {
	c.saving.Lock()
	defer c.saving.Unlock()
	if c.saved >= atLeast {
		return nil
	}
	c.mu.Lock()
	shards, version := slices.Sorted(maps.Keys(c.shards)), c.version
	c.mu.Unlock()
	if err := durable.ReplaceFile(c.fs, c.path, encodeCatalog(shards)); err != nil {
		return fmt.Errorf("write the list of databases: %w", err)
	}
	c.saved = version
	return nil
}

func encodeCatalog(shards []cluster.ShardID) (b []byte) {
	for _, shard := range shards {
		b = binary.LittleEndian.AppendUint32(b, uint32(shard))
	}
	// The name is summed too, or else four zero bytes would pass for an empty list.
	return binary.LittleEndian.AppendUint32(b, crc32.ChecksumIEEE(append([]byte(catalogFile), b...)))
}

func decodeCatalog(data []byte) (shards []cluster.ShardID, intact bool) {
	for b := data; len(b) >= 8; b = b[4:] {
		shards = append(shards, cluster.ShardID(binary.LittleEndian.Uint32(b)))
	}
	return shards, slices.Equal(data, encodeCatalog(shards))
}
