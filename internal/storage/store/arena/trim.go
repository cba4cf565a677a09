package arena

import "os"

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
	// They go one by one, since Take has to use new memory for those that are on their way.
	for range trimStep {
		chunk, ok := p.surplus(keep)
		if !ok {
			break
		}
		if !p.smallPages {
			// The system would fill the gaps in a huge page again.
			p.smallPages = true
			avoidHugePages(p.memory)
		}
		returnPages(p.Bytes(chunk, ChunkSize))
		p.mu.Lock()
		p.returned = append(p.returned, chunk)
		p.mu.Unlock()
	}
	if p.smallPages && p.fitsWhole(keep) {
		p.smallPages = false
		preferHugePages(p.memory)
	}
}

func (p *Pool) surplus(keep int64) (Ref, bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.residentLocked() <= keep {
		return 0, false
	}
	return pop(&p.free)
}

func (p *Pool) fitsWhole(keep int64) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return int64(max(p.fresh, p.warm)) <= keep
}

func pop(chunks *[]Ref) (Ref, bool) {
	n := len(*chunks)
	if n == 0 {
		return 0, false
	}
	last := (*chunks)[n-1]
	*chunks = (*chunks)[:n-1]
	return last, true
}
