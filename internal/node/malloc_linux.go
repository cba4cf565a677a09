//go:build cgo

package node

// #include <malloc.h>
// static void set_mmap_threshold(int bytes) {
// #ifdef __GLIBC__
// 	mallopt(M_MMAP_THRESHOLD, bytes);
// #endif
// }
import "C"

// With cgo, Pebble takes its blocks from C's allocator. By default glibc's stops mapping large blocks one by
// one once it has freed such a block. It then keeps them in the heap of each thread, where no budget reaches them.
func init() { C.set_mmap_threshold(128 << 10) }
