package arena

import (
	"bytes"
	"os"
	"testing"
)

func TestTrimReturnsOnlyFreeChunks(t *testing.T) {
	if os.Getpagesize() > ChunkSize {
		t.Skip("a page has several chunks")
	}
	const chunks = 1024
	pool, err := NewPool(chunks * ChunkSize)
	if err != nil {
		t.Fatal(err)
	}
	defer pool.Close()
	filled, taken := bytes.Repeat([]byte{1}, ChunkSize), make([]Ref, chunks)
	for i := range taken {
		taken[i] = pool.Take()
		copy(pool.Bytes(taken[i], ChunkSize), filled)
	}
	for i := 0; i < chunks; i += 2 {
		pool.Free(taken[i])
	}
	pool.warmer.Wait()
	whole := pool.Resident()
	if pool.Trim(whole - chunks/4*ChunkSize); whole-pool.Resident() != chunks/4*ChunkSize {
		t.Fatalf("%d bytes went, instead of a quarter", whole-pool.Resident())
	}
	if pool.Trim(0); pool.Used() != chunks/2*ChunkSize {
		t.Fatalf("%d bytes are used", pool.Used())
	}
	for i, chunk := range taken {
		// The system gives zeros for a page that it has taken back.
		if want := bytes.Repeat([]byte{byte(i % 2)}, ChunkSize); !bytes.Equal(pool.Bytes(chunk, ChunkSize), want) {
			t.Fatalf("chunk %d is not full of %d", i, want[0])
		}
	}
	for range chunks / 2 {
		pool.Take()
	}
	if pool.Trim(whole); pool.Resident() != whole || pool.smallPages {
		t.Fatalf("the returned chunks were not used again: %d of %d bytes are resident", pool.Resident(), whole)
	}
}
