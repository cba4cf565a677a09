package jsonl

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"slices"
	"strconv"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/storage/store/ids"
	"example.com/catena/internal/storage/store/record"
)

// A loss can leave a commit's home without a row, and then an export cannot name it. So a whole
// export has its cluster's last loss in a line of its own, which an import gives to every shard.

// wholeLossName sets that line apart from those that are for one partition. It is part of the format.
var wholeLossName = sha256.Sum256([]byte("a loss in any partition"))

// addWholeLoss names a partition that has a line already, if any has, since `import --partition` takes only files with one.
func (w *lineWriter) addWholeLoss(before ids.Millis) {
	row := record.LossRow([]byte(cmp.Or(w.first, "-")), before)
	row.Name = wholeLossName[:]
	w.addLine(row)
}

// wholeLossIn returns zero for any other line.
func wholeLossIn(r *record.Row) ids.Millis {
	if !bytes.Equal(r.Name, wholeLossName[:]) {
		return 0
	}
	before, _, _ := record.TimesOfFence(&r.Value)
	return before
}

// spreadLoss goes on until no shard has come meanwhile, since that may have had its range from one which lacked the loss.
func (m *importer) spreadLoss(before ids.Millis) error {
	for done := []string(nil); ; {
		owners, err := m.Owners()
		if err != nil {
			return err
		}
		partitions := onePartitionEach(owners)
		if slices.Equal(partitions, done) {
			return nil
		}
		editor := m.NewEditor()
		for _, partition := range partitions {
			err = cmp.Or(err, editor.Adopt(record.LossRow([]byte(partition), before)))
		}
		if err := editor.Finish(err); err != nil {
			return err
		}
		done = partitions
	}
}

// onePartitionEach returns a name for each shard, since calls go by partition. It finds none for a shard that has only isolated ones.
func onePartitionEach(owners cluster.Owners) (partitions []string) {
	// A shard with an even share of the hashes has about a hundred of these names, or more.
	const tries = 100 * cluster.MaxShards
	found := map[cluster.ShardID]bool{}
	for i := range tries {
		name := strconv.Itoa(i)
		if shard := owners.Locate(cluster.HashOf(name)); !found[shard] {
			found[shard], partitions = true, append(partitions, name)
		}
	}
	return partitions
}
