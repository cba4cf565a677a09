package players

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"example.com/catena"
	"example.com/catena/internal/check/torture/history"
)

const (
	accountPrefix = "account/"
	notePrefix    = "note/"
)

type reader interface {
	name() string
	read(ctx context.Context, partition string, q query) (catena.Snapshot, error)
}

// caller is one of the ways into a cluster.
type caller interface {
	reader
	commit(ctx context.Context, partition string, id catena.ID, w history.Write) (catena.Result, error)
	resolve(ctx context.Context, partition string, id catena.ID) (catena.Result, error)
}

// writer collects a transaction's operations.
type writer interface {
	AddWithin(key string, n, floor, ceiling int64)
	Put(key string, value []byte)
	Delete(key string)
	Move(from, to string)
	DeletePrefix(prefix string)
}

// steps spells out w.
func steps(w history.Write, to writer) {
	to.AddWithin(history.Keys[w.From], -w.Amount, history.Floor, catena.NoCeiling)
	to.AddWithin(history.Keys[w.To], w.Amount, catena.NoFloor, catena.NoCeiling)
	to.AddWithin(history.Keys[history.Applied], 1, catena.NoFloor, catena.NoCeiling)
	switch note := history.Keys[w.Note]; w.NoteOp {
	case history.PutNote:
		to.Put(note, strconv.AppendInt(nil, w.Text, 10))
	case history.DeleteNote:
		to.Delete(note)
	case history.MoveNote:
		to.Move(note, history.Keys[w.Target])
	case history.DeleteNotes:
		to.DeletePrefix(notePrefix)
	}
}

// query is some gets, and then scans.
type query struct{ keys, prefixes []string }

// interpret turns the answer to q into the history's terms.
func (q query) interpret(call history.Call, s catena.Snapshot) (history.Read, error) {
	read := history.Read{Call: call, Version: s.Version}
	ok := len(s.Values) == len(q.keys) && len(s.Pages) == len(q.prefixes)
	see := func(key string, v catena.Value) {
		i := slices.Index(history.Keys[:], key)
		cell := history.Cell{Version: v.Version, N: v.Counter}
		if v.Exists() && i >= history.FirstNote {
			n, err := strconv.ParseInt(string(v.Bytes), 10, 64)
			cell.N, ok = n, ok && err == nil
		}
		ok = ok && (!read.Asked[i] || read.Cells[i] == cell)
		read.Asked[i], read.Cells[i] = true, cell
	}
	for i := 0; ok && i < len(q.keys); i++ {
		see(q.keys[i], s.Values[i])
	}
	for i := 0; ok && i < len(q.prefixes); i++ {
		items := s.Pages[i].Items
		for _, key := range history.Keys {
			switch {
			case !strings.HasPrefix(key, q.prefixes[i]):
			case len(items) > 0 && items[0].Key == key:
				see(key, items[0].Value)
				items = items[1:]
			default:
				see(key, catena.Value{})
			}
		}
		ok = ok && len(items) == 0
	}
	if !ok {
		return read, fmt.Errorf("%w: %s answered %+v with %+v", errMalformed, call.Via, q, s)
	}
	return read, nil
}

type goCaller struct {
	*catena.Client
	label string
}

func (c *goCaller) name() string { return c.label }

func (c *goCaller) commit(ctx context.Context, partition string, id catena.ID, w history.Write) (catena.Result, error) {
	t := catena.NewTxn(partition).WithID(id)
	steps(w, txnWriter{t})
	return c.Commit(ctx, t)
}

func (c *goCaller) resolve(ctx context.Context, partition string, id catena.ID) (catena.Result, error) {
	return c.Resolve(ctx, partition, id)
}

func (c *goCaller) read(ctx context.Context, partition string, q query) (catena.Snapshot, error) {
	built := catena.NewQuery(partition).Get(q.keys...)
	for _, prefix := range q.prefixes {
		built.Scan(catena.Prefix(prefix), 0)
	}
	return c.Read(ctx, built)
}

type txnWriter struct{ t *catena.Txn }

func (w txnWriter) AddWithin(key string, n, floor, ceiling int64) {
	w.t.AddWithin(key, n, floor, ceiling)
}
func (w txnWriter) Put(key string, value []byte) { w.t.Put(key, value) }
func (w txnWriter) Delete(key string)            { w.t.Delete(key) }
func (w txnWriter) Move(from, to string)         { w.t.Move(from, to) }
func (w txnWriter) DeletePrefix(prefix string)   { w.t.DeletePrefix(prefix) }

// runReader reads inside an update, with one call for the gets and one for each scan.
type runReader struct{ run *catena.Run }

func (runReader) name() string { return "update" }

func (r runReader) read(_ context.Context, _ string, q query) (s catena.Snapshot, err error) {
	s.Values, err = r.run.GetMany(q.keys...)
	for i := 0; err == nil && i < len(q.prefixes); i++ {
		var page catena.Page
		page.Items, err = r.run.Scan(catena.Prefix(q.prefixes[i]), 0)
		s.Pages = append(s.Pages, page)
	}
	return s, err
}
