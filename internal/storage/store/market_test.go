package store

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"sort"
	"time"

	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store/ids"
	"example.com/catena/internal/storage/store/record"
	"example.com/catena/internal/storage/txn"
)

// market draws reference trades: gold one way, an item the other, and the buyer's receipt.
type market struct {
	*rand.Rand
	realms [][]byte
	keys   [][10][]byte
	// weights is the running sum of the players' chances.
	weights []float64
	ops     []byte
	receipt [128]byte
	// named gives trades IDs that are kept for good, as keys.
	named bool
}

const goldKey, receiptKey = 8, 9

func newMarket(realms, players int, zipf bool) *market {
	m := &market{Rand: rand.New(rand.NewPCG(1, 1)), keys: make([][10][]byte, players)}
	for i := range realms {
		m.realms = append(m.realms, fmt.Appendf(nil, "realm-%d", i))
	}
	total := 0.0
	for p := range players {
		for item := range goldKey {
			m.keys[p][item] = fmt.Appendf(nil, "p%d/item%d", p, item)
		}
		m.keys[p][goldKey], m.keys[p][receiptKey] = fmt.Appendf(nil, "p%d/gold", p), fmt.Appendf(nil, "p%d/receipt", p)
		if total++; zipf {
			total += math.Pow(float64(p+1), -0.99) - 1
		}
		m.weights = append(m.weights, total)
	}
	return m
}

func (m *market) player() *[10][]byte {
	return &m.keys[sort.SearchFloat64s(m.weights, m.Float64()*m.weights[len(m.weights)-1])]
}

func (m *market) newReceipt() []byte {
	for i := 0; i < len(m.receipt); i += 8 {
		binary.LittleEndian.PutUint64(m.receipt[i:], m.Uint64())
	}
	return m.receipt[:]
}

func (m *market) encode(b []byte, realm []byte, now time.Time, ops []byte) []byte {
	r := wire.Request{Kind: wire.KindCommit, Partition: realm, Expiring: uuidAt(now, m.Uint64()), Ops: ops}
	if m.named {
		r.Name = r.Expiring[:]
	}
	return r.Append(b[:0])
}

// load gives every player ten keys.
func (m *market) load(r *replica) {
	for _, realm := range m.realms {
		for first := 0; first < len(m.keys); first += 100 {
			ops := m.ops[:0]
			for _, keys := range m.keys[first:min(first+100, len(m.keys))] {
				for _, key := range keys[:goldKey] {
					ops = (&wire.Op{Code: wire.OpSetCounter, Key: key, N: 1000}).Append(ops)
				}
				ops = (&wire.Op{Code: wire.OpSetCounter, Key: keys[goldKey], N: 1_000_000}).Append(ops)
				ops = (&wire.Op{Code: wire.OpPut, Key: keys[receiptKey], Value: m.newReceipt()}).Append(ops)
			}
			m.ops = ops
			r.executeAll([]Call{{Request: m.encode(nil, realm, r.clock.Wall, ops)}}, func(*Call, []byte) {})
		}
	}
}

// loadInventories gives every player a save and a hundred more keys.
func (m *market) loadInventories(r *replica) {
	item, save := make([]byte, 200), make([]byte, 52_000)
	for _, realm := range m.realms {
		for p := range m.keys {
			ops := []wire.Op{put(fmt.Sprintf("p%d/save", p), save)}
			for i := range 100 {
				ops = append(ops, put(fmt.Sprintf("p%d/inv/%03d", p, i), item))
			}
			r.executeAll([]Call{{Request: m.encode(nil, realm, r.clock.Wall, encodeOps(ops))}}, func(*Call, []byte) {})
		}
	}
}

func (m *market) drawLogin() Call {
	prefix := fmt.Appendf(nil, "p%d/", m.IntN(len(m.keys)))
	m.ops = (&wire.Op{Code: wire.OpScan, Key: prefix, Value: wire.PrefixEnd(prefix)}).Append(m.ops[:0])
	return Call{Request: (&wire.Request{Kind: wire.KindRead, Partition: m.realm(), Ops: m.ops}).Append(nil)}
}

func (m *market) realm() []byte { return m.realms[m.IntN(len(m.realms))] }

func (m *market) trade() [5]wire.Op {
	buyer, seller, item, price := m.player(), m.player(), m.IntN(goldKey), 1+m.Int64N(100)
	for buyer == seller {
		seller = m.player()
	}
	return [...]wire.Op{
		{Code: wire.OpAdd, Key: buyer[goldKey], N: -price, Max: wire.NoCeiling},
		{Code: wire.OpAdd, Key: seller[goldKey], N: price, Max: wire.NoCeiling},
		{Code: wire.OpAdd, Key: seller[item], N: -1, Max: wire.NoCeiling},
		{Code: wire.OpAdd, Key: buyer[item], N: 1, Max: wire.NoCeiling},
		{Code: wire.OpPut, Key: buyer[receiptKey], Value: m.newReceipt()},
	}
}

// draw fills calls with trades, reusing their buffers.
func (m *market) draw(calls []Call, now time.Time) {
	for i := range calls {
		m.ops = m.ops[:0]
		for _, op := range m.trade() {
			m.ops = op.Append(m.ops)
		}
		calls[i].Request = m.encode(calls[i].Request, m.realm(), now, m.ops)
	}
}

func (m *market) drawGets(calls []Call) {
	for i := range calls {
		m.ops = (&wire.Op{Code: wire.OpGet, Key: m.player()[m.IntN(10)]}).Append(m.ops[:0])
		calls[i].Request = (&wire.Request{Kind: wire.KindRead, Partition: m.realm(), Ops: m.ops}).Append(calls[i].Request[:0])
	}
}

// entry appends a payload of trades whose counters end near their starting values.
func (m *market) entry(b []byte, version wire.Version, now time.Time) []byte {
	header := record.Header{Level: startClock.Level, Time: record.ClockAt(now), Clock: record.ClockAt(now), Base: version}
	b = header.Append(b)
	var (
		writes   [5]txn.Write
		counters [4]int64
	)
	for range tradesPerEntry {
		version++
		for i, op := range m.trade() {
			writes[i] = txn.Write{Key: op.Key, Value: wire.Value{Kind: wire.Bytes, Bytes: op.Value}}
			if op.Code == wire.OpAdd {
				counters[i] = [...]int64{1_000_000, 1000}[i/2] + op.N
				writes[i].Value = wire.Value{Kind: wire.Counter, Counter: counters[i]}
			}
		}
		result := txn.Result{Outcome: wire.Outcome{Status: wire.Applied, Version: version, Counters: counters[:]}, Writes: writes[:]}
		id := uuidAt(now, m.Uint64())
		m.ops = result.Outcome.Append(binary.LittleEndian.AppendUint64(m.ops[:0], m.Uint64()))
		b = header.AppendCommit(b, &ids.Record{Partition: m.realm(), ID: id[:], Named: m.named, Verdict: m.ops}, &result, version)
	}
	return b
}
