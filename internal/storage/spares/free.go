package spares

import (
	"context"
	"slices"
	"time"

	"example.com/catena/internal/storage/background"
)

const (
	// freeStep is how much is freed at once. A sync waits about as long for that as for two bursts of a table.
	freeStep = 512 << 10
	// linger is how long a spare waits to be taken. The surplus is then freed in about as long again.
	linger = 10 * time.Second
	// freedInWritten is how many bytes are as much work to free as one is to write.
	freedInWritten = 4
)

// Limits are what the disk's account leaves a pool, in bytes.
type Limits struct {
	// Most bounds all spares. With zero, files are removed at once.
	Most int64
	// Lasting bounds the segments that stay although nobody takes them.
	Lasting int64
	// Busy is how much stays in any case. A node that is writing may want it again, and its syncs would wait while it is freed.
	Busy int64
}

// Limit sets the limits.
func (p *Pool) Limit(l Limits) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.limits = l; p.bytes > 0 {
		p.changed.Raise()
	}
}

func (p *Pool) need() background.Need {
	p.mu.Lock()
	defer p.mu.Unlock()
	// Spares count as room, so those beyond the limit hold up nobody until they are several times as many.
	return background.Need{
		PerSecond: float64(p.bytes) / freedInWritten / linger.Seconds(),
		Pressure:  float64(p.bytes-p.limits.Most) / float64(4*p.limits.Most+1),
	}
}

// Run frees the surplus until ctx ends.
func (p *Pool) Run(ctx context.Context) {
	job := p.freeing.NewJob(ctx)
	for ticks := time.Tick(linger / 10); ctx.Err() == nil; {
		if s := p.takeSurplus(time.Now()); s != nil {
			p.free(s, job)
			continue
		}
		select {
		case <-p.changed:
		case <-ticks:
		case <-ctx.Done():
		}
	}
}

// Find takes over what an earlier run left. It must come before any use of the pool, with the data folder locked.
func (p *Pool) Find() {
	names, _ := spareNames.List(p.fs, p.dir) // without the folder there are no spares
	for _, name := range names {
		p.adopt(p.fs.PathJoin(p.dir, name), Waste)
	}
}

// takeSurplus takes out the spare that is next to be freed, or returns nil.
func (p *Pool) takeSurplus(now time.Time) *spare {
	p.mu.Lock()
	defer p.mu.Unlock()
	var segments int64
	for _, s := range p.spares {
		if s.kind == Segment {
			segments += s.size
		}
	}
	unread := p.unreadLocked()
	i := slices.IndexFunc(unread, func(s *spare) bool {
		return s.kind == Waste || now.Sub(s.since) >= linger && p.bytes > p.limits.Busy && (s.kind != Segment || segments > p.limits.Lasting)
	})
	if i < 0 && (p.bytes <= p.limits.Most || len(unread) == 0) {
		return nil
	}
	s := unread[max(i, 0)]
	p.withdrawLocked(s)
	return s
}

// free passes over errors. A failing disk fails other writes too, and a later start finds the file again.
func (p *Pool) free(s *spare, job *background.Job) {
	left := s.size
	_ = p.shorten(s.path, s.size, 0, job, func(freed int64) {
		left -= freed
		p.freed(freed)
	})
	_ = p.fs.Remove(s.path)
	p.freed(left)
}

func (p *Pool) freed(bytes int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.bytes -= bytes
}

func (p *Pool) shorten(path string, from, to int64, job *background.Job, freed func(int64)) error {
	for from > to {
		next := max((from-1)/freeStep*freeStep, to)
		if err := job.InTurn(func() error { return p.truncate(path, next) }); err != nil {
			return err
		}
		freed(from - next)
		if err := job.Spend(int(from-next) / freedInWritten); err != nil {
			return err
		}
		from = next
	}
	return nil
}

// Cut ends a file and its blocks at size, as work of the job. The file's next sync makes that durable.
func (p *Pool) Cut(path string, size int64, job *background.Job) error {
	if p == nil {
		return nil
	}
	info, err := p.fs.Stat(path)
	if err != nil {
		return err
	}
	if info.Size() == size {
		// A draft may have blocks past its end.
		return p.truncate(path, size)
	}
	return p.shorten(path, info.Size(), size, job, func(int64) {})
}

// Yield removes a spare at once, for a write that has found no space. It reports whether there was one.
func (p *Pool) Yield() bool {
	if p == nil {
		return false
	}
	p.mu.Lock()
	if len(p.spares) == 0 {
		p.mu.Unlock()
		return false
	}
	s := p.spares[0]
	p.withdrawLocked(s)
	p.bytes -= s.size
	p.mu.Unlock()
	// If this frees nothing, the write fails again and takes the next.
	_ = p.fs.Remove(s.path)
	return true
}
