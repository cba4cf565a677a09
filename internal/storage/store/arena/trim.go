package arena

import (
	"os"
	"slices"
)

// trimStep bounds the chunks that one Trim returns, to some milliseconds of system calls.
const trimStep = 1024

// Resident returns about the bytes that the pool has of the system's memory.
func (p *Pool) Resident() int64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.residentLocked()
}

func (p *Pool) residentLocked() int64 {
	return int64(max(p.fresh, p.warm)) - int64(len(p.returned))*ChunkSize
}

// Trim returns free chunks to the system while more than keep bytes are resident. Only one goroutine may call it.
func (p *Pool) Trim(keep int64) {
	// A larger page has other chunks too.
	if !canReturn || os.Getpagesize() > ChunkSize {
		return
	}
	p.mu.Lock()
	count := int(min((p.residentLocked()-keep)/ChunkSize, int64(len(p.free)), trimStep))
	if count <= 0 {
		whole := len(p.returned) == 0 && p.residentLocked() <= keep
		if p.mu.Unlock(); whole && p.smallPages {
			p.smallPages = false
			preferHugePages(p.memory)
		}
		return
	}
	chunks := slices.Clone(p.free[len(p.free)-count:])
	p.free = p.free[:len(p.free)-count]
	p.mu.Unlock()

	if !p.smallPages {
		// The system would fill the gaps in a huge page again.
		p.smallPages = true
		avoidHugePages(p.memory)
	}
	for _, chunk := range chunks {
		returnPages(p.Bytes(chunk, ChunkSize))
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.returned = append(p.returned, chunks...)
}
