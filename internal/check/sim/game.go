package sim

import (
	"encoding/binary"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/txn/plain"
)

// The clients play a small game in each partition. Gold comes from a mint, whose balance is negative, and each
// item has a mark that it was made. The keys are few, so that calls meet in the overlay, in the tables and on the disk.
const (
	players = 3
	items   = 4
	letters = 4
	// shelfKeys is enough for a store to remember that a guard on them held.
	shelfKeys = 104
)

var mint = []byte("gold/mint")

func numbered(prefix string, n int) []byte { return strconv.AppendInt([]byte(prefix), int64(n), 10) }
func gold(player int) []byte               { return numbered("gold/", player) }
func owned(item, player int) []byte        { return numbered("item/"+strconv.Itoa(item)+"/", player) }

// checkEconomy returns an error if gold or an item has been lost or doubled.
func checkEconomy(p plain.Partition) error {
	var sum int64
	unowned := map[string]int{}
	for key, v := range p {
		kind, rest, _ := strings.Cut(key, "/")
		switch item, _, _ := strings.Cut(rest, "/"); kind {
		case "gold":
			if sum += v.Counter; v.Counter < 0 && key != string(mint) {
				return errors.New("a player has spent gold that it did not have")
			}
		case "made":
			unowned[item]++
		case "item":
			unowned[item]--
		}
	}
	for _, n := range unowned {
		if n != 0 {
			return errors.New("an item is lost or doubled")
		}
	}
	if sum != 0 {
		return fmt.Errorf("the gold is off by %d", sum)
	}
	return nil
}

// body is the guards and the operations of a call.
type body struct{ guards, ops []wire.Op }

func ops(list ...wire.Op) body { return body{ops: list} }

func (b body) encodeInto(r *wire.Request) {
	const usualOp = 24
	r.Guards, r.Ops = make([]byte, 0, usualOp*len(b.guards)), make([]byte, 0, usualOp*len(b.ops))
	r.Spans = false
	for _, op := range b.guards {
		r.Guards, r.Spans = op.Append(r.Guards), r.Spans || op.Spans()
	}
	for _, op := range b.ops {
		r.Ops, r.Spans = op.Append(r.Ops), r.Spans || op.Spans()
	}
}

func add(key []byte, n int64) wire.Op {
	return wire.Op{Code: wire.OpAdd, Key: key, N: n, Min: wire.NoFloor, Max: wire.NoCeiling}
}

func spend(key []byte, n int64) wire.Op {
	return wire.Op{Code: wire.OpAdd, Key: key, N: -n, Max: wire.NoCeiling}
}

func get(key []byte) wire.Op { return wire.Op{Code: wire.OpGet, Key: key} }

func scan(prefix string) wire.Op {
	return wire.Op{Code: wire.OpScan, Key: []byte(prefix), Value: wire.PrefixEnd([]byte(prefix))}
}

func unchanged(seen plain.Partition, key []byte) wire.Op {
	return wire.Op{Code: wire.OpVersionIs, Key: key, N: int64(seen[string(key)].Version)}
}

func unchangedUnder(seen plain.Partition, prefix string) wire.Op {
	op := scan(prefix)
	op.Code, op.Digest = wire.OpRangeIs, seen.Digest(op.Key, op.Value)
	return op
}

// drawTransaction returns one that keeps the economy whole in any state. Its client has seen the partition as given.
func (app *application) drawTransaction(seen plain.Partition) body {
	r := app.random
	from, item, price := r.IntN(players), r.IntN(items), 1+r.Int64N(9)
	for player := range players {
		if _, owns := seen[string(owned(item, player))]; owns {
			from = player
		}
	}
	to, made := (from+1+r.IntN(players-1))%players, numbered("made/", item)
	switch r.IntN(16) {
	case 0:
		return ops(add(mint, -price), add(gold(to), price))
	case 1:
		return ops(spend(gold(from), price), add(mint, price))
	case 2, 3, 4:
		return ops(spend(gold(from), price), add(gold(to), price))
	case 5, 6, 7:
		return ops(spend(gold(to), price), add(gold(from), price), wire.Op{Code: wire.OpMove, Key: owned(item, from), Value: owned(item, to)}, get(gold(to)), get(made))
	case 8, 9:
		// Only its guards keep this payment right.
		set := func(player int, change int64) wire.Op {
			return wire.Op{Code: wire.OpSetCounter, Key: gold(player), N: seen[string(gold(player))].Counter + change}
		}
		guards := pick(r, []wire.Op{unchanged(seen, gold(from)), unchanged(seen, gold(to))}, []wire.Op{unchangedUnder(seen, "gold/")})
		return body{guards, []wire.Op{{Code: wire.OpAtLeast, Key: gold(from), N: price}, set(from, -price), set(to, price)}}
	case 10:
		return ops(wire.Op{Code: wire.OpAbsent, Key: made}, wire.Op{Code: wire.OpPut, Key: made}, wire.Op{Code: wire.OpPut, Key: owned(item, to), Value: app.drawValue()})
	case 11:
		melted := owned(item, from)
		proof := pick(r, wire.Op{Code: wire.OpExists, Key: melted}, wire.Op{Code: wire.OpValueIs, Key: melted, Value: seen[string(melted)].Bytes})
		return ops(proof, wire.Op{Code: wire.OpDelete, Key: melted}, wire.Op{Code: wire.OpDelete, Key: made})
	case 12:
		if app.shelves {
			return app.drawShelving(seen)
		}
	}
	return app.drawMail(seen)
}

func (app *application) drawMail(seen plain.Partition) (b body) {
	for range pick(app.random, 1, 2, 4) {
		letter := numbered("mail/", app.random.IntN(letters))
		put := wire.Op{Code: wire.OpPut, Key: letter, Value: app.drawValue()}
		b.ops = append(b.ops, pick(app.random, put, put, put, wire.Op{Code: wire.OpDelete, Key: letter}, wire.Op{Code: wire.OpDeletePrefix, Key: []byte("mail/")}))
	}
	if app.chance(0.3) {
		b.ops = append(b.ops, unchangedUnder(seen, pick(app.random, "mail/", "mail/1", "made/")))
	}
	return b
}

func (app *application) drawShelving(seen plain.Partition) (b body) {
	if _, stocked := seen["shelf/0"]; !stocked {
		for i := range shelfKeys {
			b.ops = append(b.ops, wire.Op{Code: wire.OpPut, Key: numbered("shelf/", i)})
		}
		return b
	}
	if app.chance(0.1) {
		return ops(wire.Op{Code: wire.OpDeletePrefix, Key: []byte("shelf/")})
	}
	key := numbered(pick(app.random, "shelf/", "mail/"), app.random.IntN(letters))
	return body{[]wire.Op{unchangedUnder(seen, "shelf/")}, []wire.Op{{Code: wire.OpPut, Key: key}}}
}

// drawValue now and then returns one that makes its write a bulk one.
func (app *application) drawValue() []byte {
	size := pick(app.random, 4, 12, 44)
	if app.chance(0.01) {
		size = wire.Large
	}
	return binary.LittleEndian.AppendUint32(make([]byte, 0, size), app.random.Uint32())[:size]
}

// drawQueries returns the body of a read.
func (app *application) drawQueries(seen plain.Partition) (b body) {
	r := app.random
	for range pick(r, 1, 1, 3) {
		var op wire.Op
		switch r.IntN(6) {
		case 0, 1:
			op = get(gold(r.IntN(players)))
		case 2:
			op = get(owned(r.IntN(items), r.IntN(players)))
		case 3:
			op = get(numbered("mail/", r.IntN(letters)))
		default:
			op = scan(pick(r, "", "gold/", "item/", "mail/"))
			op.Code, op.N = pick(r, wire.OpScan, wire.OpScan, wire.OpScanReverse, wire.OpCount), pick[int64](r, 0, 0, 2)
		}
		b.ops = append(b.ops, op)
	}
	if app.chance(0.3) {
		b.guards = []wire.Op{unchanged(seen, gold(r.IntN(players))), unchangedUnder(seen, pick(r, "item/", "shelf/"))}
	}
	return b
}
