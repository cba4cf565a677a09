//go:build cgo

package disk

// CacheOffHeap says whether Pebble keeps its block cache outside the Go heap.
const CacheOffHeap = true
