package packs

import (
	"bytes"
	"fmt"

	"example.com/catena/internal/storage/store/disk"
)

// Read passes use the value that a row with this stored key pointed to. The
// bytes are valid until use returns. If the row has changed on disk since, and
// the value has been collected, use gets nil.
func Read(db *disk.DB, row []byte, p *Pointer, use func([]byte)) error {
	name := p.shelf.appendName(make([]byte, 0, 64), row)
	return db.Read(func(r *disk.Reader) error {
		value, err := r.Get(name)
		switch {
		case err != nil:
			return err
		case value == nil:
			// A value is collected only after its row has changed, and the row never points to it again.
			live, err := isLive(r, name)
			if err != nil {
				return err
			}
			if live {
				return fmt.Errorf("a large value is missing: %w", disk.ErrCorrupt)
			}
		case len(value) != p.Size:
			return malformed("a large value")
		}
		use(value)
		return nil
	})
}

// isLive reports whether the row of a value still points to it.
func isLive(r *disk.Reader, name []byte) (bool, error) {
	_, row, _, err := splitName(name)
	if err != nil {
		return false, err
	}
	stored, err := r.Get(row)
	if !IsPointer(stored) {
		return false, err
	}
	var p Pointer
	if err := p.Decode(stored); err != nil {
		return false, err
	}
	return bytes.Equal(p.shelf.appendName(make([]byte, 0, 64), row), name), nil
}
