// Package contract tests what docs/build/api.md and docs/decide/guarantees.md say about a
// healthy cluster of real processes, through the Go client, gRPC and JSON.
// The tests share one cluster, and each uses partitions of its own.
package contract
