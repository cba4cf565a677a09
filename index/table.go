// Package index finds records by their contents. Its entries are ordinary keys in the records' own partition,
// and change in the caller's own commits, so an index is never behind its records.
package index

import (
	"fmt"
	"net/url"
	"slices"
	"strings"

	"example.com/catena"
	"example.com/catena/internal/base/protocol/wire"
)

// Terms returns the terms under which a record is found. Terms sort as bytes, so pad numbers with zeros.
// It must give the same for the same record in every program; to change it, give the index a new name.
type Terms func(key string, value []byte) []string

// MaxTerms is how many terms a record may have in one index. Each entry that changes is one of the run's operations.
const MaxTerms = 200

// MaxEntries is how many terms a record may have in all indexes together. It leaves room to delete the record in one commit.
// A record that is stored with more entries may keep as many.
const MaxEntries = 950

// mostChanges is how many entries one commit can change beside the record and its guard.
const mostChanges = catena.MaxOperations - 2

// Table describes the records under a prefix, in any partition that has some. Only its methods may change them.
type Table struct {
	// Prefix starts the records' keys. The entries are under "index/", so it may not overlap that.
	Prefix  string
	Indexes map[string]Terms
}

const entriesRoot = "index/"

// escape keeps the order of terms, and leaves two zero bytes free to end one.
var escape = strings.NewReplacer("\x00", "\x00\x01").Replace

// Exactly is the range of one term. catena.Prefix gives all that start with a text.
func Exactly(term string) catena.Range { return catena.Range{Start: term, End: term + "\x00"} }

// Put stores a record and its entries when the run commits. The key includes the prefix.
func (t Table) Put(run *catena.Run, key string, value []byte) error {
	entries, err := t.entriesOf(key, value)
	if err != nil {
		return err
	}
	if err := t.reindex(run, key, entries); err != nil {
		return err
	}
	run.Put(key, value)
	return nil
}

// Delete deletes a record and its entries when the run commits.
func (t Table) Delete(run *catena.Run, key string) error {
	if err := t.reindex(run, key, nil); err != nil {
		return err
	}
	run.Delete(key)
	return nil
}

// MaxFound is the largest limit of Find. Each record that it returns is one of the run's operations.
const MaxFound = 500

// Find returns the first records that have a term in the range, by term and then by key.
// A record comes once for each such term. The run conflicts if the answer changes.
func (t Table) Find(run *catena.Run, index string, terms catena.Range, limit int) ([]catena.Item, error) {
	if err := t.check(t.Prefix); err != nil {
		return nil, err
	} else if t.Indexes[index] == nil {
		return nil, invalid("the table has no index %q", index)
	} else if limit < 1 || limit > MaxFound {
		return nil, invalid("the limit must be from 1 to %d", MaxFound)
	}
	prefix := t.indexPrefix(index)
	keys := catena.Range{Start: prefix + escape(terms.Start), End: catena.Prefix(prefix).End}
	if terms.End != "" {
		keys.End = prefix + escape(terms.End)
	}
	entries, err := run.Scan(keys, limit)
	if err != nil || len(entries) == 0 {
		return nil, err
	}
	names := make([]string, len(entries))
	for i, entry := range entries {
		names[i] = string(entry.Bytes)
	}
	values, err := run.GetMany(names...)
	if err != nil {
		return nil, err
	}
	found := make([]catena.Item, len(entries))
	for i, entry := range entries {
		if !t.hasEntry(names[i], values[i], entry.Key) {
			return nil, fmt.Errorf("index: the record %q has changed without the index %q, which needs a repair", names[i], index)
		}
		found[i] = catena.Item{Key: names[i], Value: values[i]}
	}
	return found, nil
}

func (t Table) reindex(run *catena.Run, key string, entries []string) error {
	if err := t.check(key); err != nil {
		return err
	}
	old, err := run.Get(key)
	if err != nil {
		return err
	}
	before, _ := t.storedEntriesOf(key, old)
	gone, due := without(before, entries), without(entries, before)
	// A record to which later indexes have given too many entries has none of theirs. To ask which those are takes
	// an operation for each index, and a record that has all its entries may leave no room for that.
	switch kept := len(entries) - len(due); {
	case len(before) <= MaxEntries:
	case kept <= len(t.Indexes) && len(gone)+len(entries) <= mostChanges:
		due = entries
	default:
		if before, err = t.writtenAmong(run, before); err != nil {
			return err
		}
		gone, due = without(before, entries), without(entries, before)
	}
	if len(entries) > max(MaxEntries, len(before)) {
		return tooWide(key)
	}
	for _, entry := range gone {
		run.Delete(entry)
	}
	for _, entry := range due {
		run.Put(entry, []byte(key))
	}
	return nil
}

func without(entries, others []string) []string {
	return slices.DeleteFunc(slices.Clone(entries), func(entry string) bool { return slices.Contains(others, entry) })
}

// writtenAmong returns those of a record's entries that are stored. One entry of each index tells for all.
func (t Table) writtenAmong(run *catena.Run, entries []string) ([]string, error) {
	for index := range t.Indexes {
		inIndex := func(entry string) bool { return strings.HasPrefix(entry, t.indexPrefix(index)) }
		first := slices.IndexFunc(entries, inIndex)
		if first < 0 {
			continue
		}
		stored, err := run.Get(entries[first])
		if err != nil {
			return nil, err
		} else if !stored.Exists() {
			entries = slices.DeleteFunc(entries, inIndex)
		}
	}
	return entries, nil
}

func (t Table) check(key string) error {
	if strings.HasPrefix(t.Prefix, entriesRoot) || strings.HasPrefix(entriesRoot, t.Prefix) {
		return invalid("the table's prefix %q overlaps %q", t.Prefix, entriesRoot)
	} else if !strings.HasPrefix(key, t.Prefix) {
		return invalid("the key %q does not start with the table's prefix %q", key, t.Prefix)
	}
	return nil
}

func (t Table) entriesPrefix() string { return entriesRoot + url.PathEscape(t.Prefix) + "/" }

func (t Table) indexPrefix(index string) string {
	return t.entriesPrefix() + url.PathEscape(index) + "/"
}

// entriesOf returns their keys, sorted. Each holds the record's key.
// It leaves out each index whose limits the record passes, and then returns an error too.
func (t Table) entriesOf(key string, value []byte) (entries []string, unfit error) {
	for index, terms := range t.Indexes {
		var own []string
		for _, term := range terms(key, value) {
			own = append(own, t.indexPrefix(index)+escape(term)+"\x00\x00"+key)
		}
		slices.Sort(own)
		switch own = slices.Compact(own); {
		case len(own) > MaxTerms:
			unfit = invalid("the record %q has over %d terms for the index %q", key, MaxTerms, index)
		case slices.ContainsFunc(own, func(entry string) bool { return len(entry) > wire.MaxKey }):
			unfit = invalid("the record %q has a term that makes a key of over %d bytes in the index %q", key, wire.MaxKey, index)
		default:
			entries = append(entries, own...)
		}
	}
	slices.Sort(entries)
	return entries, unfit
}

// storedEntriesOf gives a counter none, since it is no record. A record that is older than
// an index may not fit it, and then has no entries there, so that it can still be replaced or deleted.
func (t Table) storedEntriesOf(key string, v catena.Value) (entries []string, unfit error) {
	if v.Kind != catena.Bytes {
		return nil, nil
	}
	return t.entriesOf(key, v.Bytes)
}

// hasEntry reports whether the stored record should have that entry.
func (t Table) hasEntry(key string, v catena.Value, entry string) bool {
	entries, _ := t.storedEntriesOf(key, v)
	return slices.Contains(entries, entry)
}

func tooWide(key string) error {
	return invalid("the record %q has over %d terms in all indexes together", key, MaxEntries)
}

func invalid(format string, args ...any) error {
	return &catena.Error{Outcome: catena.Invalid, Reason: catena.ReasonBadRequest, Op: -1, Message: "index: " + fmt.Sprintf(format, args...)}
}
