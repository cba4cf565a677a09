package txn

import (
	"bytes"
	"slices"

	"example.com/catena/internal/base/protocol/wire"
)

// get returns a key's value as the transaction sees it, valid until the next get.
func (e *Executor) get(key []byte, content bool) (*wire.Value, error) {
	e.value = wire.Value{}
	if i := e.find(key); i >= 0 {
		var err error
		w := &e.result.Writes[i]
		if content {
			err = e.fill(w)
		}
		if e.value = (wire.Value{}); w.Value.Kind != wire.Missing {
			e.value = w.Value
		}
		return &e.value, err
	}
	if _, deleted := e.deletedPrefix(key); deleted {
		return &e.value, nil
	}
	err := e.state.Get(key, content, &e.value)
	if e.Noting && err == nil {
		e.noteRead(key, content)
	}
	return &e.value, err
}

// source returns a key's value for copyTo. Bytes that lie in the state are left for fill.
func (e *Executor) source(key []byte) (Write, error) {
	if i := e.find(key); i >= 0 {
		return e.result.Writes[i], nil
	}
	v, err := e.get(key, false)
	source := Write{Value: *v}
	if v.Kind == wire.Bytes {
		source.movedFrom = key
	}
	return source, err
}

func (e *Executor) copyTo(key []byte, source *Write) {
	w := e.write(key, source.Value.Kind)
	w.Value, w.movedFrom, w.from = source.Value, source.movedFrom, source.from
	w.Value.Version = e.version
}

// fill reads the bytes of a value that was moved.
func (e *Executor) fill(w *Write) error {
	if w.movedFrom == nil {
		return nil
	}
	e.value = wire.Value{}
	if err := e.state.Get(w.movedFrom, true, &e.value); err != nil {
		return err
	}
	w.Value.Bytes, w.movedFrom = e.value.Bytes, nil
	return nil
}

// find returns the place of key among the writes, or -1.
func (e *Executor) find(key []byte) int {
	if e.written != nil {
		return e.written[string(key)] - 1
	}
	for i := range e.result.Writes {
		if bytes.Equal(e.result.Writes[i].Key, key) {
			return i
		}
	}
	return -1
}

// write gives key an empty value of the kind, for the caller to fill in.
func (e *Executor) write(key []byte, kind wire.ValueKind) *Write {
	i := e.find(key)
	if i < 0 {
		i = len(e.result.Writes)
		e.result.Writes = append(e.result.Writes, Write{Key: key})
		if e.written != nil {
			e.written[string(key)] = i + 1
		} else if i >= longWriteList {
			e.indexWrites()
		}
	}
	w := &e.result.Writes[i]
	w.Value, w.movedFrom, w.from = wire.Value{Kind: kind, Version: e.version}, nil, nil
	return w
}

func (e *Executor) indexWrites() {
	e.written = make(map[string]int, 4*longWriteList)
	for i := range e.result.Writes {
		e.written[string(e.result.Writes[i].Key)] = i + 1
	}
}

func (e *Executor) setCounter(key []byte, n int64, deadline wire.Deadline) {
	w := e.write(key, wire.Counter)
	w.Value.Counter, w.Value.Deadline = n, deadline
	e.result.Outcome.Counters = append(e.result.Outcome.Counters, n)
}

func (e *Executor) deletePrefix(prefix []byte) {
	r := &e.result
	r.Prefixes = append(r.Prefixes, prefix)
	before := len(r.Writes)
	r.Writes = slices.DeleteFunc(r.Writes, func(w Write) bool { return bytes.HasPrefix(w.Key, prefix) })
	if len(r.Writes) != before {
		e.written = nil
	}
}

// deletedPrefix returns a prefix of key that the transaction has deleted.
func (e *Executor) deletedPrefix(key []byte) ([]byte, bool) {
	for _, prefix := range e.result.Prefixes {
		if bytes.HasPrefix(key, prefix) {
			return prefix, true
		}
	}
	return nil, false
}
