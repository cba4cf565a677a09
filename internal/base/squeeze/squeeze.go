// Package squeeze decides which blocks of a stream are worth the CPU that compression takes.
package squeeze

const longestSkip = 31

// Trials skips ever more blocks while compression gains little, so one poor block among good ones costs nothing.
// The zero value is ready for use.
type Trials struct{ skip, nextSkip int }

// Due reports whether to compress the next block. If so, Note must follow.
func (t *Trials) Due() bool {
	if t.skip == 0 {
		return true
	}
	t.skip--
	return false
}

// Note is told whether compressing the block has paid.
func (t *Trials) Note(paid bool) {
	if paid {
		t.nextSkip = 0
	} else {
		t.skip, t.nextSkip = t.nextSkip, min(2*t.nextSkip+1, longestSkip)
	}
}
