package cluster

// StatsPath is where every storage node serves its Stats as JSON.
const StatsPath = "/v1/stats"

// Stats are one node's running totals since it started.
type Stats struct {
	CPUSeconds float64 `json:"cpu_seconds"`
	// DiskBytes counts what the log and the databases have written.
	DiskBytes uint64 `json:"disk_bytes"`
	// PeerWrites counts the writes to sockets that lead to other nodes.
	PeerWrites uint64 `json:"peer_writes"`
	// MemoryBudget is the node's --memory, in bytes.
	MemoryBudget uint64 `json:"memory_budget"`
}
