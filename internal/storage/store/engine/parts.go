package engine

import (
	"cmp"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"example.com/catena/internal/base/protocol/cluster"
)

// Purpose is what a temporary copy is for. It is part of the copy's name.
type Purpose string

// The purposes.
const (
	ForBackup    Purpose = "backup"
	ForChecksum  Purpose = "checksum"
	ForSending   Purpose = "sending"
	ForReceiving Purpose = "receiving"
)

// Part is a database, which has no Purpose, or a temporary copy.
type Part struct {
	Shard   cluster.ShardID
	Purpose Purpose
	Dir     string
}

// ListParts returns what the shards' folders in dir hold, the databases first. It passes over what it cannot read, since parts come and go.
func ListParts(dir string) (parts []Part) {
	shards, _ := os.ReadDir(dir)
	for _, shard := range shards {
		if CutFolders.Has(shard.Name()) {
			parts = append(parts, Part{cluster.ShardID(CutFolders.Number(shard.Name())), ForBackup, filepath.Join(dir, shard.Name())})
		}
		if !ShardFolders.Has(shard.Name()) {
			continue
		}
		id := ShardFolders.Number(shard.Name())
		entries, _ := os.ReadDir(filepath.Join(dir, shard.Name()))
		for _, entry := range entries {
			part := Part{Shard: cluster.ShardID(id), Dir: filepath.Join(dir, shard.Name(), entry.Name())}
			if scratchFolders.Has(entry.Name()) {
				purpose, _, _ := strings.Cut(strings.TrimPrefix(entry.Name(), scratchPrefix), "-")
				part.Purpose = Purpose(purpose)
			} else if !databaseFolders.Has(entry.Name()) {
				continue
			}
			parts = append(parts, part)
		}
	}
	slices.SortStableFunc(parts, func(a, b Part) int { return cmp.Compare(a.Purpose, b.Purpose) })
	return parts
}
