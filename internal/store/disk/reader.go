package disk

import (
	"bytes"
	"cmp"

	"github.com/cockroachdb/pebble/v2"
)

// Reader sees a database as it was when the reader was made. It belongs to one
// goroutine, and the bytes that it returns are valid until its next use.
type Reader struct{ it *pebble.Iterator }

// Read calls use with a reader.
func (d *DB) Read(use func(Reader) error) error {
	it, err := d.db.NewIter(nil)
	if err != nil {
		return err
	}
	err = use(Reader{it})
	return cmp.Or(err, it.Close())
}

// Get returns a key's value, or nil. Keys are cheapest in rising order.
func (r Reader) Get(key []byte) ([]byte, error) {
	if !r.it.SeekPrefixGE(key) {
		return nil, r.it.Error()
	}
	return r.it.ValueAndErr()
}

// Scan visits the keys from start up to end in order, until visit returns false or an error.
func (r Reader) Scan(start, end []byte, visit func(key, value []byte) (more bool, err error)) error {
	if bytes.Compare(start, end) >= 0 {
		return nil
	}
	r.it.SetBounds(start, end)
	defer r.it.SetBounds(nil, nil)
	for ok := r.it.First(); ok; ok = r.it.Next() {
		value, err := r.it.ValueAndErr()
		if err != nil {
			return err
		}
		if more, err := visit(r.it.Key(), value); err != nil || !more {
			return err
		}
	}
	return r.it.Error()
}
