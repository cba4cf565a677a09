package jsonl

import (
	"bytes"
	"errors"
)

// A stream can break anywhere, also between two lines. So the first and the last line of a streamed export
// have these bookends before their closing braces. They are white space, so that every reader of JSON sees the same
// objects as in a file. An export of one line has none: any part of it is a bad line.
const (
	firstBookend = "\t\t "
	lastBookend  = " \t\t"
)

var errBrokenOff = errors.New("the export that begins here has broken off before its last line. " +
	"If you left lines out on purpose, remove the white space before this line's closing brace, or export to a FILE")

// bookends finds an export that lacks its end. Exports may have been joined or sorted.
type bookends struct {
	// begun has the first lines that no last one has followed, and early counts the last lines that came before any.
	begun []int64
	early int
}

func (m *bookends) note(line []byte, number int64) {
	switch line = bytes.TrimSpace(line); {
	case bytes.HasSuffix(line, []byte(firstBookend+"}")):
		m.begun = append(m.begun, number)
	case !bytes.HasSuffix(line, []byte(lastBookend+"}")):
	case len(m.begun) > 0:
		m.begun = m.begun[:len(m.begun)-1]
	default:
		m.early++
	}
}

func (m *bookends) err() error {
	if len(m.begun) > m.early {
		return &LineError{m.begun[len(m.begun)-1], errBrokenOff}
	}
	return nil
}
