package sim

import (
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/txn/plain"
)

// writeCodes has every operation that a commit may have.
var writeCodes = func() (codes []wire.OpCode) {
	for code := range wire.OpGet + 1 {
		if code.IsChange() || code.IsCondition() || code == wire.OpGet {
			codes = append(codes, code)
		}
	}
	return codes
}()

// drawExtras returns what any write may do in any of its partitions, beside its move of the game. Each is drawn by itself, so that
// all features meet. They use only letters, which are no part of the economy.
func (app *application) drawExtras(seen plain.Partition) (b body) {
	if app.expiring && app.chance(0.3) {
		b = app.drawLifetimes()
	}
	if app.chance(0.25) {
		b.ops = append(b.ops, app.drawAnyOp(seen)...)
	}
	if app.chance(0.1) {
		b.guards = append(b.guards, pick(app.random, unchanged(seen, app.drawLetter()), unchangedUnder(seen, "mail/")))
	}
	return b
}

func (app *application) drawLetter() []byte { return numbered("mail/", app.random.IntN(letters)) }

// drawAnyOp returns an operation of any kind. Most follow one that lets them succeed.
func (app *application) drawAnyOp(seen plain.Partition) []wire.Op {
	op := wire.Op{Code: pick(app.random, writeCodes...), Key: app.drawLetter()}
	before := []wire.Op{{Code: wire.OpPut, Key: op.Key, Value: app.drawValue()}}
	if op.Code.SetsDeadline() && !app.expiring {
		return before
	}
	switch op.Code {
	case wire.OpPut, wire.OpPutFor:
		op.Value, op.N, before = app.drawValue(), 1+app.upTo(4*tick).Milliseconds(), nil
		if app.chance(0.1) {
			op.Value = make([]byte, wire.Large)
		}
	case wire.OpRenew:
		op.N = 1 + app.upTo(4*tick).Milliseconds()
	case wire.OpExpireAt:
		op.N = int64(app.trueTime()) + app.random.Int64N(200) - 100
	case wire.OpMove:
		op.Value = numbered("mail/", letters)
		before = append(before, wire.Op{Code: wire.OpDelete, Key: op.Value})
	case wire.OpGet:
		// The model does not know the limit on what a commit may get.
		return []wire.Op{{Code: wire.OpPut, Key: op.Key, Value: op.Key}, op}
	case wire.OpValueIs:
		op.Value = before[0].Value
	case wire.OpAbsent:
		before[0] = wire.Op{Code: wire.OpDelete, Key: op.Key}
	case wire.OpSetCounter, wire.OpAdd, wire.OpCredit, wire.OpAtLeast, wire.OpAtMost:
		op.N, op.Min, op.Max, before[0] = 1, wire.NoFloor, wire.NoCeiling, wire.Op{Code: wire.OpSetCounter, Key: op.Key, N: 1}
	case wire.OpVersionIs:
		op, before = unchanged(seen, op.Key), nil
	case wire.OpRangeIs:
		op, before = unchangedUnder(seen, "mail/"), nil
	default:
	}
	if app.chance(0.3) {
		before = nil
	}
	return append(before, op)
}
