package cluster

import "strings"

const retiredPrefix = "retired:"

// Retired is the ID that the servers give once their cluster is retired. To a client of any release, that is another cluster.
func (id ID) Retired() ID { return retiredPrefix + id }

// IsRetired reports whether id is a result of Retired.
func (id ID) IsRetired() bool { return strings.HasPrefix(string(id), retiredPrefix) }
