package cluster

import "errors"

// ErrNotPlaced refuses what needs shards, or a level, from a service that has neither.
var ErrNotPlaced = errors.New("the shards have not been placed yet: the cluster is new, or its membership service has lost its folders; see `catena status`")
