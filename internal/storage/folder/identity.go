package folder

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"strconv"
	"strings"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/release"
)

const (
	formatPrefix = "catena node folder, format "
	// formatVersion covers all that is in the folder. An earlier one's log and databases lack some kinds of record, and are otherwise the same.
	// Each level that is pinned adds one.
	formatVersion = 3
	newestFormat  = formatVersion + uint64(release.Highest)
)

var errDamaged = errors.New("it is damaged")

// identity is what a folder says about itself.
type identity struct {
	Node cluster.NodeName `json:"node"`
	cluster.Binding
	Levels release.Levels `json:"levels,omitzero"`
	// Joined is the generation of the first binding.
	Joined cluster.Generation `json:"joined,omitzero"`
	// Racks is how many the cluster had in the last map, and Count and Layout are that map's.
	Racks     int               `json:"racks,omitzero"`
	Count     int               `json:"count,omitzero"`
	Layout    cluster.Layout    `json:"layout,omitzero"`
	Origins   cluster.Origins   `json:"origins,omitempty"`
	Removals  cluster.Removals  `json:"removals,omitzero"`
	Addresses cluster.Addresses `json:"addresses,omitempty"`
	// Removed is set once the node has heard that it was removed from the cluster.
	Removed bool `json:"removed,omitempty"`
	// Runs lists the runs whose writes the folder still has, oldest first.
	Runs []cluster.RunID `json:"runs"`
}

func (id identity) encode() ([]byte, error) {
	body, err := json.Marshal(id)
	if err != nil {
		return nil, err
	}
	return fmt.Appendf(nil, "%s%d\n%s\n%s\n", formatPrefix, formatVersion+uint64(id.Levels.Pinned), body, checksum(body)), nil
}

func checksum(body []byte) string { return fmt.Sprintf("%08x", crc32.ChecksumIEEE(body)) }

func decodeIdentity(data []byte) (identity, error) {
	var lines []string
	for line := range bytes.Lines(bytes.TrimPrefix(data, []byte("\ufeff"))) {
		if line = bytes.TrimSpace(line); len(line) > 0 {
			lines = append(lines, string(line))
		}
	}
	var id identity
	if len(lines) == 0 || !strings.HasPrefix(lines[0], formatPrefix) {
		return id, fmt.Errorf("%w, or not a Catena node's", errDamaged)
	}
	version, err := strconv.ParseUint(lines[0][len(formatPrefix):], 10, 32)
	if err != nil || version == 0 {
		return id, fmt.Errorf("%w: its first line has no format version", errDamaged)
	}
	if version > newestFormat {
		return id, fmt.Errorf(`it has format version "%d", and this build reads only versions up to %d: start the node with the cluster's release`, version, newestFormat)
	}
	if len(lines) != 3 || lines[2] != checksum([]byte(lines[1])) {
		return id, fmt.Errorf("%w: the checksum does not match", errDamaged)
	}
	err = json.Unmarshal([]byte(lines[1]), &id)
	return id, err
}
