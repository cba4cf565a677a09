package backup

import (
	"errors"
	"net/http"

	"example.com/catena/internal/base/release"
	"example.com/catena/internal/base/wire"
)

// checkCommand refuses a command of release 0.5.0 once the founders' ranges are no longer all there is.
// It would copy or freeze only those, and report success.
func checkCommand(r *http.Request, resharded bool) error {
	if resharded && !wire.Follows(r.Header) {
		return errors.New("the cluster's shards have changed, and this command is too old to find them; upgrade the command")
	}
	return nil
}

// checkNamesLevel refuses such a command any cut from level 2 on. Its backup would name no level, so every cluster would take it.
func checkNamesLevel(r *http.Request, level release.Level) error {
	if level >= release.Level2 && !wire.Follows(r.Header) {
		return errors.New("this command is too old to copy a cluster of level 2; upgrade the command")
	}
	return nil
}

// checkSettles refuses such a command a shard that has holds or decisions. It would export half of a commit.
func checkSettles(r *http.Request, pending []byte) error {
	if len(pending) > 0 && !wire.Follows(r.Header) {
		return errors.New("a commit over several partitions is under way, and this command is too old to copy it; upgrade the command")
	}
	return nil
}
