package main

import (
	"fmt"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"
)

// Trades use the tables of the set-based variant, whose rows are small and stay
// in their pages. A save is stored out of line, with no attempt to compress it.
// Autovacuum must give its space back as fast as it dies, and never lock the table to shorten it.
const pgKestrelSchema = pgSetSchema + `;
alter table players add primary key (k);
create table ids (id uuid primary key, outcome smallint);
create table inventory (k int, slot smallint, v bytea, primary key (k, slot));
create table saves (k int primary key, v bytea storage external) with (fillfactor = 50, vacuum_truncate = off,
  toast.vacuum_truncate = off, toast.autovacuum_vacuum_scale_factor = 0.1, toast.autovacuum_vacuum_insert_threshold = -1)`

// pgKestrel is a connection to the primary of one shard. Each method is one transaction.
type pgKestrel struct{ *pgx.Conn }

func (p *postgres) connectKestrel() pgKestrel { return pgKestrel{must(pgx.Connect(ctx, p.url))} }

func (c pgKestrel) loadRealm(m *model, realm int32) {
	tx, first := must(c.Begin(ctx)), realm*kestrelPlayers
	copyRows := func(table string, columns []string, rows int, row func(i int32) []any) {
		must(tx.CopyFrom(ctx, pgx.Identifier{table}, columns, pgx.CopyFromSlice(rows, func(i int) ([]any, error) { return row(int32(i)), nil })))
	}
	copyRows("players", []string{"k", "v"}, kestrelPlayers, func(i int32) []any { return []any{first + i, []byte(m.players[first+i].record)} })
	copyRows("saves", []string{"k", "v"}, kestrelPlayers, func(i int32) []any { return []any{first + i, m.save(first+i, 0)} })
	copyRows("inventory", []string{"k", "slot", "v"}, kestrelPlayers*inventoryRows, func(i int32) []any {
		k, slot := first+i/inventoryRows, int16(i%inventoryRows)
		return []any{k, slot, m.inventoryValue(k, slot)}
	})
	check(tx.Commit(ctx))
}

func (c pgKestrel) vacuum()     { must(c.Exec(ctx, `vacuum analyze`)) }
func (c pgKestrel) checkpoint() { must(c.Exec(ctx, `checkpoint`)) }

// gold returns the gold of those players that exist.
func (c pgKestrel) gold(keys []int32) map[int32]uint64 {
	var (
		k int32
		v pgtype.DriverBytes
	)
	found := make(map[int32]uint64, len(keys))
	rows := must(c.Query(ctx, `select k, substring(v for 8) from players where k = any($1)`, keys))
	must(pgx.ForEachRow(rows, []any{&k, &v}, func() error { found[k] = le.Uint64(v); return nil }))
	return found
}

func (c pgKestrel) putSaves(keys []int32, saves [][]byte) {
	var b pgx.Batch
	for i, k := range keys {
		b.Queue(`update saves set v = $2 where k = $1`, k, saves[i]).Exec(func(tag pgconn.CommandTag) error {
			if tag.RowsAffected() != 1 {
				return fmt.Errorf("player %d has %d saves", k, tag.RowsAffected())
			}
			return nil
		})
	}
	check(c.SendBatch(ctx, &b).Close())
}

var pgReadPlayer = fmt.Sprintf(`select %d::smallint, v from players where k = $1
union all select %d::smallint, v from saves where k = $1
union all select slot, v from inventory where k = $1`, recordSlot, saveSlot)

// readPlayers reads each player from one snapshot, and checks every byte.
func (c pgKestrel) readPlayers(m *model, keys []int32) {
	var (
		b    pgx.Batch
		slot int16
		v    pgtype.DriverBytes
	)
	for _, k := range keys {
		r := m.startReading(k)
		b.Queue(pgReadPlayer, k).Query(func(rows pgx.Rows) error {
			if _, err := pgx.ForEachRow(rows, []any{&slot, &v}, func() error { return r.add(slot, v) }); err != nil {
				return err
			}
			return r.finish()
		})
	}
	check(c.SendBatch(ctx, &b).Close())
}

func (c pgKestrel) countIDs() (n int64) {
	check(c.QueryRow(ctx, `select count(*) from ids`).Scan(&n))
	return n
}

// storage returns the size of the tables on three copies, and the log that the
// standbys have yet to replay, which is the work that PostgreSQL puts off.
// The IDs are left out, since nothing here expires them.
func (c pgKestrel) storage() (s storage) {
	check(c.QueryRow(ctx, `select 3 * (pg_total_relation_size('players') + pg_total_relation_size('saves') + pg_total_relation_size('inventory')),
	  (select sum(flush_lsn - replay_lsn) from pg_stat_replication)`).Scan(&s.tables, &s.debt))
	return s
}
