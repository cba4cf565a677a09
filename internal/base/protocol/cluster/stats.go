package cluster

// StatsPath is where every storage node serves its Stats as JSON.
const StatsPath = "/v1/stats"

// Stats are one node's running totals since it started.
type Stats struct {
	CPUSeconds float64 `json:"cpu_seconds"`
	// CoreSeconds is the time of the cores that the node may use, since the machine
	// started, and StolenSeconds is the part of it that a virtual machine's host withheld.
	CoreSeconds   float64 `json:"core_seconds"`
	StolenSeconds float64 `json:"stolen_seconds"`
	// DiskBytes counts what the log and the databases have written.
	DiskBytes uint64 `json:"disk_bytes"`
	// PeerWrites counts the writes to sockets that lead to other nodes.
	PeerWrites uint64 `json:"peer_writes"`
	// MemoryBudget is the node's --memory, in bytes.
	MemoryBudget uint64 `json:"memory_budget"`
}
