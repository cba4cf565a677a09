package cluster

import "fmt"

// AsideFile is what a run writes on an order in Config.SetAside, or unasked for entries that it could not read when its copy was judged.
type AsideFile struct {
	Shard ShardID
	Epoch Epoch
	Run   RunID
	// Write is the last write in a file that was not ordered. The service has yet to judge that.
	Write Position `json:",omitzero"`
}

const (
	asideName   = "v1-shard-%d-epoch-%d-run-%d"
	unaskedName = asideName + "-to-%d-%d"
)

// Name is never used for another order, so no file replaces one that has more.
func (f AsideFile) Name() string {
	if f.Write == (Position{}) {
		return fmt.Sprintf(asideName, f.Shard, f.Epoch, f.Run)
	}
	return fmt.Sprintf(unaskedName, f.Shard, f.Epoch, f.Run, f.Write.Epoch, f.Write.Seq)
}

// ParseAsideFile reports whether name is that of a file, and of which.
func ParseAsideFile(name string) (f AsideFile, ok bool) {
	// The scan of an ordered file's name ends early.
	_, _ = fmt.Sscanf(name, unaskedName, &f.Shard, &f.Epoch, &f.Run, &f.Write.Epoch, &f.Write.Seq)
	return f, f.Name() == name
}
