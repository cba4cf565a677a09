package jsonl

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"example.com/catena"
	"example.com/catena/internal/backup/control"
	"example.com/catena/internal/backup/namedids"
	"example.com/catena/internal/base/protocol/release"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/base/text/progress"
	"example.com/catena/internal/storage/store/ids"
	"example.com/catena/internal/storage/store/record"
)

// ImportOptions adjust an import.
type ImportOptions struct {
	// Into, if not empty, is the partition of every line.
	Into string
	// Overwrite lets a line replace another value. Without it that is a *ClashError.
	Overwrite bool
	// Merge lets an export's keys into a place that is not new. Without it that is ErrWouldDouble.
	Merge bool
	// These two are called if the input has IDs, the first before anything is stored.
	MayEditIDs func(needs release.Level) error
	NewEditor  func() *namedids.Editor
	// WithHeads is called to compare those IDs with the cluster's, and if they may concern other shards than their own.
	WithHeads func(use func(*control.Cluster) error) error
	// Progress takes lines for people.
	Progress io.Writer
}

// Import gives each key the value of its last line, and returns the number of
// keys. It reads its input up to four times: to check it, to compare it with
// the cluster, to store its IDs and to store its keys.
func Import(ctx context.Context, client *catena.Client, in io.ReadSeeker, o ImportOptions) (int64, error) {
	m := &importer{ImportOptions: o, client: client, in: in, repeats: newRepeats(), hash: newInputHash(), needs: release.Lowest, bounds: bounds{firstGuest: ids.Never}}
	m.differences.byPartition = map[string]string{}
	err := m.check(ctx)
	if err == nil && m.ids > 0 {
		if err = o.MayEditIDs(m.needs); err != nil {
			err = fmt.Errorf("the input has request IDs: %w\nTo import only the keys, export them with --no-ids", err)
		}
	}
	if err == nil {
		err = m.findSecondRuns(ctx)
	}
	store := m.store
	switch {
	case err != nil:
	case !m.isExport:
		err = m.findClashes(ctx)
	case m.Merge:
		store, err = m.planMerge(ctx)
	default:
		store, err = m.planExport(ctx)
	}
	if err == nil && !m.bounds.isEmpty() {
		err = o.WithHeads(func(c *control.Cluster) error { return m.bounds.announce(ctx, c) })
	}
	if err != nil {
		return 0, fmt.Errorf("nothing was imported: %w", err)
	}
	if err := m.prepare(ctx); errors.Is(err, errNotNew) {
		return 0, fmt.Errorf("its IDs may have been imported, but no key: %w\n%s", err, mergeAdvice)
	} else if errors.Is(err, ErrWouldDouble) {
		return 0, fmt.Errorf("its IDs were imported, but no key: %w", err)
	} else if err != nil {
		return 0, fmt.Errorf("%w\nThe import is %w: it may have stored some IDs, but no key. Run it again to store all", err, ErrUnfinished)
	}
	keys, doneLine, err := m.eachBatch(ctx, "imported", store)
	if err == nil && m.fills {
		err = m.noteStep(ctx, lastStep)
	}
	if err != nil {
		return 0, fmt.Errorf("%w\nThe import is %w: the first %d lines are done, and some later ones may be. Run it again to store all", err, ErrUnfinished, doneLine)
	}
	if err := m.differences.err(errChanged, againAdvice); err != nil {
		return 0, err
	}
	if m.spared.Load() > 0 {
		fmt.Fprintf(m.Progress, "%d keys keep their present values, since their lines have expired\n", m.spared.Load())
	}
	return keys - m.spared.Load(), nil
}

var errChanged = errors.New("the import has finished, but keys that an earlier run had stored have changed since, and were not stored again")

const againAdvice = "Nothing is left to do if clients have changed them. A further import with --merge would bring them back"

// IsRefusal reports whether an import has ended because of what the cluster has, or has had.
func IsRefusal(err error) bool {
	_, clash := errors.AsType[*ClashError](err)
	return clash || errors.Is(err, ErrWouldDouble) || errors.Is(err, errNotNew)
}

// planExport returns how to store an export's batches. A place that is not new gets none, and so must have them all.
func (m *importer) planExport(ctx context.Context) (func(context.Context, *batch) error, error) {
	skip := func(context.Context, *batch) error { return nil }
	if m.rows.Load() == 0 {
		return skip, nil
	}
	notNew := m.checkPlace(ctx)
	if m.fills = notNew == nil; !errors.Is(notNew, errNotNew) {
		return m.storeOnce, notNew
	}
	_, _, err := m.eachBatch(ctx, "compared", m.noteDifferences)
	return skip, cmp.Or(err, m.differences.err(notNew, mergeAdvice))
}

// planMerge has a merge store each batch once too, until it has finished. A further one is then meant to store them again.
func (m *importer) planMerge(ctx context.Context) (func(context.Context, *batch) error, error) {
	if m.rows.Load() == 0 {
		return m.store, nil
	}
	m.hash.text += "-merge"
	reached, err := m.findStage(ctx)
	if err == nil {
		err = m.findClashes(ctx)
	}
	if err != nil || reached == finished {
		return m.store, err
	}
	m.fills, m.stage = true, storing
	return m.mergeOnce, nil
}

// prepare stores all that comes before the keys.
func (m *importer) prepare(ctx context.Context) error {
	if m.fills && m.stage == unclaimed {
		if err := m.claim(ctx); err != nil {
			return err
		}
		m.stage = claimed
	}
	if err := m.adoptIDs(ctx); err != nil || !m.fills || m.stage == storing {
		return err
	}
	return m.beginStoring(ctx)
}

// ErrUnfinished marks the error of an import that may have stored some keys.
var ErrUnfinished = errors.New("not finished")

type importer struct {
	ImportOptions
	client  *catena.Client
	in      io.ReadSeeker
	repeats *repeats
	hash    *inputHash
	// isExport says that the input has a line for an ID. Any other is plain keys, and not a state.
	isExport bool
	// copy is the partition, if the input goes there under another name. Otherwise its place is the cluster.
	copy string
	// fills says that the export's keys go into that place, where it has come to stage.
	fills       bool
	stage       stage
	differences differences
	// rows counts the lines of keys, and ids those of IDs.
	rows atomic.Int64
	ids  int64
	// needs is the level at which a cluster takes all those IDs.
	needs  release.Level
	bounds bounds
	runs   runs
	// lost is the latest loss in any line.
	lost ids.Millis
	// spared counts the keys that have another value than their expired line.
	spared atomic.Int64
}

func (m *importer) check(ctx context.Context) error {
	defer progress.Show(m.Progress, func() string { return fmt.Sprintf("checked %d keys", m.rows.Load()) })()
	defer m.hash.finish()
	return readRows(m.in, m.Into, func(r row) error {
		if r.renamed {
			m.copy = m.Into
		}
		if m.isExport = m.isExport || r.isID(); isOwnID(r.id) {
			return nil
		} else if r.isID() {
			m.bounds.note(r.asID(), m.Into != "")
			m.runs.note(r.asID())
			lost, _, _ := record.TimesOfFence(&r.asID().Value)
			m.lost = max(m.lost, lost)
			if m.ids++; r.asID().IsFence() {
				m.needs = max(m.needs, record.LevelOfID(&r.asID().Value))
			}
		} else {
			m.rows.Add(1)
			m.repeats.note(r)
			m.hash.note(r)
		}
		return ctx.Err()
	})
}

// adoptIDs comes before the keys, so that no write whose effects have come can run again.
func (m *importer) adoptIDs(ctx context.Context) error {
	if m.ids == 0 {
		return nil
	}
	if _, err := m.in.Seek(0, io.SeekStart); err != nil {
		return err
	}
	editor := m.NewEditor()
	var (
		mu        sync.Mutex
		overruled []string
	)
	editor.Overruled = func(partition string, name []byte) {
		mu.Lock()
		defer mu.Unlock()
		overruled = append(overruled, nameOfID(partition, name))
	}
	stop := progress.Show(m.Progress, func() string {
		return fmt.Sprintf("imported %d of %d IDs and remnants", editor.Done.Load()+editor.Remnants.Load(), m.ids)
	})
	err := editor.Finish(readRows(m.in, m.Into, func(r row) error {
		if !r.isID() || isOwnID(r.id) || !m.bounds.note(r.asID(), m.Into != "") {
			return nil
		}
		// An ID can end as it is adopted, which frees its guests unless the shard knows of the loss.
		if lost, _, _ := record.TimesOfFence(&r.asID().Value); lost > m.bounds.whole.Lost {
			return editor.AdoptFirst(r.asID())
		}
		return editor.Adopt(r.asID())
	}))
	if err == nil && m.bounds.firstGuest != ids.Never {
		err = m.WithHeads(func(c *control.Cluster) error { return c.AnnounceGuests(ctx, m.bounds.firstGuest) })
	}
	stop()
	// Clients may have acted on the refusals, and a second run would not find them.
	for _, id := range overruled {
		fmt.Fprintf(m.Progress, "%s was refused here, and now replays as applied, since the imported keys have its commit\n", id)
	}
	if err == nil && editor.Others.Load() > 0 {
		// One may have run since the check. None can from now on.
		err = m.findSecondRuns(ctx)
	}
	if err == nil {
		fmt.Fprintf(m.Progress, "imported %d IDs; %d more had another outcome already, which stays\n", editor.Done.Load(), editor.Others.Load())
	}
	return err
}

// findClashes keeps an import from leaving a mixture of two states.
func (m *importer) findClashes(ctx context.Context) error {
	if m.Overwrite {
		return nil
	}
	var found clashes
	_, _, err := m.eachBatch(ctx, "compared", func(ctx context.Context, b *batch) error {
		_, other, err := compare(ctx, m.client, b.partition, b.rows)
		found.add(slices.DeleteFunc(other, hasExpired))
		return err
	})
	return cmp.Or(err, found.err())
}

// eachBatch reads the input again, and works on the last line of each key. It
// returns how many those are, and up to which line all work is done.
func (m *importer) eachBatch(ctx context.Context, verb string, work func(context.Context, *batch) error) (keys, doneLine int64, _ error) {
	if _, err := m.in.Seek(0, io.SeekStart); err != nil {
		return 0, 0, err
	}
	var done atomic.Int64
	defer progress.Show(m.Progress, func() string { return fmt.Sprintf("%s %d of %d keys", verb, done.Load(), m.rows.Load()) })()
	d := &rounds{work: func(ctx context.Context, b *batch) error {
		defer done.Add(int64(len(b.rows)))
		return work(ctx, b)
	}}
	err := d.finish(ctx, readRows(m.in, m.Into, func(r row) error {
		if r.isID() {
			return nil
		}
		if m.repeats.overruled(r) {
			done.Add(1)
			return nil
		}
		keys++
		return d.add(ctx, r)
	}))
	if err == nil && done.Load() != m.rows.Load() {
		err = errors.New("the input changed while it was read")
	}
	return keys, d.doneLine, err
}

// store commits the rows whose keys do not have their values yet. A row that may replace nothing
// is guarded as absent, so a value that another writer has put there meanwhile stays.
func (m *importer) store(ctx context.Context, b *batch) (err error) {
	for rows, look := b.rows, m.Overwrite; ; look = true {
		if look {
			if rows, err = m.toStore(ctx, b.partition, rows); err != nil {
				return err
			}
		}
		if err := m.commit(ctx, b.partition, rows); !errors.Is(err, catena.ErrConflict) {
			return err
		}
	}
}

func (m *importer) toStore(ctx context.Context, partition string, rows []row) ([]row, error) {
	missing, other, err := compare(ctx, m.client, partition, rows)
	if err != nil {
		return nil, err
	}
	live := slices.DeleteFunc(other, hasExpired)
	if m.spared.Add(int64(len(other) - len(live))); m.Overwrite {
		return append(missing, live...), nil
	}
	var found clashes
	found.add(live)
	return missing, found.err()
}

func txnOf(partition string, rows []row, overwrite bool) *catena.Txn {
	txn := catena.NewTxn(partition)
	for _, r := range rows {
		key := string(r.key)
		if !overwrite || hasExpired(r) {
			txn.Guard(catena.Absent(key))
		}
		if r.value.Kind == wire.Counter {
			txn.SetCounter(key, r.value.Counter)
		} else {
			txn.Put(key, r.value.Bytes)
		}
		if r.value.Deadline != 0 {
			txn.ExpireAt(key, r.expiresAt())
		}
	}
	return txn
}

func (m *importer) commit(ctx context.Context, partition string, rows []row) error {
	if len(rows) == 0 {
		return nil
	}
	txn := txnOf(partition, rows, m.Overwrite)
	_, err := m.client.Commit(ctx, txn)
	// A conflict after a failover leaves the earlier attempt in doubt, until its ID is resolved. The keys then tell the rest.
	if e, ok := errors.AsType[*catena.Error](err); ok && e.Outcome == catena.Unknown && e.Reason == catena.ReasonExists {
		if _, err = m.client.Resolve(ctx, partition, txn.ID()); errors.Is(err, catena.ErrRefused) || errors.Is(err, catena.ErrTooOld) {
			return catena.ErrConflict
		}
	}
	return err
}
