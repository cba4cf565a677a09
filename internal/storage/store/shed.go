package store

import "errors"

var errTooMuch = errors.New("the request has to read more than 48 MiB of keys and values")

// makeRoom is for a call that still lacks something after maxFetch has been read for it. Much
// of that may be guesses, or belong to changes that are passing. So the call is invalid only
// if what it has used is too much, and would be at another attempt too.
func (v *view) makeRoom() error {
	f := v.fetch
	switch f.shed(); {
	case f.size <= maxFetch:
		return nil
	case v.outdated:
		v.shard.flushNow()
		return errBusy
	}
	return errTooMuch
}

// shed frees the pages that the last run did not use, and the large values that no
// run has stopped for. From then on each trip reads only what has stopped the call.
func (f *fetch) shed() {
	f.frugal = true
	f.dropPages(func(p *page) bool { return p.usedAfter != f.trips })
	for i := range f.rows {
		if row := &f.rows[i]; !row.needed && isLargeValue(row.key.Space, len(row.value.Bytes)) {
			f.size -= len(row.value.Bytes)
			row.value.Bytes, row.partial = nil, true
		}
	}
}

// dropPages is for a fetch whose pages have all been read.
func (f *fetch) dropPages(needless func(*page) bool) {
	kept := f.pages[:0]
	for _, p := range f.pages {
		if needless(p) {
			f.size -= len(p.rows)
			p.release()
		} else {
			kept = append(kept, p)
		}
	}
	clear(f.pages[len(kept):])
	f.pages, f.pagesRead = kept, len(kept)
}
