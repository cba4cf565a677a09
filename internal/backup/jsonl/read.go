package jsonl

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"

	"example.com/catena/internal/base/protocol/wire"
)

// maxLine fits the largest value, even if each of its bytes is escaped as six.
const maxLine = 7 * wire.MaxValue

// LineError is a line that cannot be imported.
type LineError struct {
	Line int64
	Err  error
}

func (e *LineError) Error() string { return fmt.Sprintf("line %d: %v", e.Line, e.Err) }

// readRows visits each row. The rows go into the partition into, if that is not empty.
func readRows(in io.Reader, into string, visit func(row) error) error {
	text, err := asUTF8(in)
	if err != nil {
		return err
	}
	lines := bufio.NewScanner(text)
	lines.Buffer(make([]byte, 64<<10), maxLine)
	var (
		p      parser
		ends   bookends
		number int64
		named  []byte // the first partition that a line has named
		target = []byte(into)
	)
	for lines.Scan() {
		if number++; len(bytes.TrimSpace(lines.Bytes())) == 0 {
			continue
		}
		r, err := p.parse(lines.Bytes())
		if err == nil && into != "" {
			if named == nil {
				named = r.partition
			} else if r.partition != nil && !bytes.Equal(r.partition, named) {
				err = fmt.Errorf("--partition would merge the partitions %.64q and %.64q", named, r.partition)
			}
			if r.partition, r.renamed = target, named != nil && !bytes.Equal(named, target); r.isID() && !bytes.Equal(named, target) {
				r.id = r.asID().Renamed().Name
			}
		}
		if err == nil {
			err = r.check()
		}
		if err != nil {
			return &LineError{number, err}
		}
		ends.note(lines.Bytes(), number)
		r.line = number
		if err := visit(r); err != nil {
			return err
		}
	}
	if errors.Is(lines.Err(), bufio.ErrTooLong) {
		return &LineError{number + 1, fmt.Errorf("it is over the limit of %d bytes", maxLine)}
	}
	return cmp.Or(lines.Err(), ends.err())
}
