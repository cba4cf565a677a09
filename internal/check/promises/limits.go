package promises

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"example.com/catena"
)

const mebibyte = 1 << 20

// limits checks the documented limits from both sides, on a cluster without faults.
type limits struct {
	ctx       context.Context
	client    *catena.Client
	partition string
	// chainsChanged reports whether a chain has changed since the check began, as on a crowded machine.
	chainsChanged func() bool
	// excused says that an answer has passed only because of such a change, which may not have met its call.
	excused  bool
	failures []error
}

// checkLimits goes on until a whole round has needed no such excuse. A failure in any round counts.
func (l *workload) checkLimits() error {
	for round, began := 0, time.Now(); time.Since(began) < 3*patience; round++ {
		if excused, err := l.checkLimitsIn(fmt.Sprint(l.prefix, "limits-", round)); err != nil || !excused {
			return err
		}
	}
	return errors.New("every check of the limits had unknown outcomes or replays")
}

func (l *workload) checkLimitsIn(partition string) (excused bool, _ error) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	before, err := l.epochs(ctx)
	if err != nil {
		return false, err
	}
	m := &limits{ctx: ctx, client: l.clients[0].client, partition: partition, chainsChanged: func() bool {
		now, err := l.epochs(ctx)
		return err == nil && !slices.Equal(now, before)
	}}
	m.names()
	m.sizes()
	m.json(l.jsonAt(l.addresses[0]))
	m.mistakes(l.clients[0], l.jsonAt(l.addresses[1%len(l.addresses)]), l.grpcAt(l.addresses[0]), l.bundles[0], l.bundles[1])
	m.commit("a delete of the partition", applied, m.txn().ClearPartition())
	return m.excused, errors.Join(m.failures...)
}

func (m *limits) txn() *catena.Txn { return catena.NewTxn(m.partition) }

func (m *limits) expect(what, want string, got reply) {
	if strings.TrimSpace(got.Outcome+" "+got.Reason) != want {
		m.failures = append(m.failures, fmt.Errorf("%s: got %+v, want %s", what, got, want))
	}
}

// mayHaveBeenResent reports whether a client has had a reason to send a call again: a new chain, or a silent connection.
func (m *limits) mayHaveBeenResent(began time.Time) bool {
	const silenceLimit = 2 * time.Second
	if time.Since(began) >= silenceLimit {
		return true
	}
	changed := m.chainsChanged()
	m.excused = m.excused || changed
	return changed
}

// settle repeats a write under its ID while it ends unknown with such a reason, as an invalid one then must.
// Had an earlier attempt been applied, the repeat would be its replay, and not invalid.
func (m *limits) settle(send func() (endedUnknown bool)) {
	for began := time.Now(); send() && m.ctx.Err() == nil && m.mayHaveBeenResent(began); began = time.Now() {
		time.Sleep(50 * time.Millisecond)
	}
}

// commit also sends again after a retryable outcome, which a large request may get from a small node.
func (m *limits) commit(what, want string, txn *catena.Txn) {
	txn.ID() // draws the one that all attempts share
	var got reply
	send := func() bool {
		// A Txn that has once ended unknown is never called invalid again.
		fresh := *txn
		got = replyOf(m.client.Commit(m.ctx, &fresh))
		return got.Outcome == unknown
	}
	for m.settle(send); got.Outcome == retryable && m.ctx.Err() == nil; m.settle(send) {
		time.Sleep(50 * time.Millisecond)
	}
	m.expect(what, want, got)
}

const badRequest = invalid + " BAD_REQUEST"

func (m *limits) names() {
	for extra, want := range []string{applied, badRequest} {
		name := m.partition + strings.Repeat("x", 1024+extra-len(m.partition))
		m.commit(fmt.Sprint("a key of length ", len(name)), want, m.txn().Put(name, nil))
		m.commit(fmt.Sprint("a partition of length ", len(name)), want, catena.NewTxn(name).Delete("k"))
		m.commit(fmt.Sprint("an ID of length ", 128+extra), want, m.txn().WithID(catena.NamedID(name[:128+extra])).Delete("k"))
		many := m.txn().Guard(catena.Absent("k"))
		for range 999 + extra {
			many.Add("n", 1)
		}
		m.commit(fmt.Sprint(1000+extra, " operations and guards"), want, many)
	}
	m.commit("an empty key", badRequest, m.txn().Put("", nil))
	m.commit("an empty partition", badRequest, catena.NewTxn("").Put("k", nil))
	id := catena.NamedID("kept")
	m.commit("a negative price", badRequest, m.txn().WithID(id).Spend("n", -1))
	m.commit("an empty prefix", badRequest, m.txn().WithID(id).DeletePrefix(""))
	m.commit("an empty commit", badRequest, m.txn().WithID(id))
	m.commit("the zero ID", badRequest, m.txn().WithID(catena.ID{}).Delete("k"))
	m.commit("the ID of an invalid request", applied, m.txn().WithID(id).Spend("n", 999))
	m.commit("a second spending of the same 999", refused+" BELOW_FLOOR", m.txn().Spend("n", 1))

	uuid := [16]byte{8: 0x80}
	binary.BigEndian.PutUint64(uuid[:], uint64(time.Now().Add(48*time.Hour).UnixMilli())<<16|0x7000)
	m.commit("an ID from the future", invalid+" CLOCK_AHEAD", m.txn().WithID(catena.ExpiringID(uuid)).Delete("k"))
	m.commit("an ID from the present after it", applied, m.txn().Delete("k"))
}

func (m *limits) sizes() {
	label := fmt.Sprint("big*", 4*mebibyte)
	value := expand(label)
	moves := m.txn()
	for i := range 5 {
		m.commit("a value of 4 MiB", applied, m.txn().Put(fmt.Sprint("big/", i), value))
		moves.Move(fmt.Sprint("big/", i), fmt.Sprint("moved/", i))
	}
	m.commit("a value over 4 MiB", badRequest, m.txn().Put("k", append(value, 0)))
	m.commit("a request over 8 MiB", badRequest, m.txn().Put("k", value).Put("l", value))
	m.commit("moves of 20 MiB", badRequest, moves)
	_, err := m.client.Read(m.ctx, catena.NewQuery(m.partition).Get("big/0", "big/1", "big/2"))
	m.expect("gets of 12 MiB", badRequest, replyOf(catena.Result{}, err))

	items, err := m.client.ScanAll(m.ctx, m.partition, catena.Prefix("big/"))
	intact := 0
	for _, it := range items {
		if labelOf(it.Bytes) == label {
			intact++
		}
	}
	if intact != 5 || len(items) != 5 {
		m.failures = append(m.failures, errors.Join(fmt.Errorf("a scan of 5 large values found %d, %d of them intact", len(items), intact), err))
	}
}

func (m *limits) json(route jsonRoute) {
	start := `{"partition": ` + show(m.partition)
	for _, test := range []struct {
		path, body string
		status     int
		contains   string
	}{
		{"/v1/commit", start, http.StatusBadRequest, `"code"`},
		{"/v1/commit", start + `, "id": "j", "opps": []}`, http.StatusBadRequest, `"message"`},
		{"/v1/commit", start + `, "ops": [{"key": "k", "put": "v"}]}`, http.StatusBadRequest, invalid},
		{"/v1/commit", start + `, "id": "j", "ops": [{"key": "k", "spend": -1}]}`, http.StatusBadRequest, "negative"},
		{"/v1/commit", start + `, "id": "j", "ops": [{"key": "k"}]}`, http.StatusBadRequest, invalid},
		{"/v1/commit", start + `, "id": "j", "ops": [{"delete_prefix": ""}]}`, http.StatusBadRequest, invalid},
		{"/v1/commit", start + `, "id": "j", "ops": [{"delete_prefix_bytes": ""}]}`, http.StatusBadRequest, invalid},
		{"/v1/commit", start + `, "id": "j", "ops": [{"clear_partition": false}]}`, http.StatusBadRequest, invalid},
		{"/v1/commit", start + `, "id": "j", "ops": [{"key_bytes": "/w==", "put_bytes": "/gA="}]}`, http.StatusOK, applied},
		{"/v1/commit", start + `, "id": "k", "ops": [{"key": "k", "add": -5, "floor": null}]}`, http.StatusBadRequest, "ops[0].floor"},
		{"/v1/batch", `{"calls": [{"commit": ` + start + `, "id": "l", "ops": [{"key": "k", "spend": -1}]}}]}`, http.StatusOK, `"failure":{"outcome":"INVALID"`},
		{"/v1/batch", `{"calls": [{"commit": ` + start + `, "id": "l", "ops": [{"key": "k", "spend": 1}]}}]}`, http.StatusOK, `"failure":{"outcome":"REFUSED"`},
		{"/v1/read", start + `, "get_bytes": ["/w=="]}`, http.StatusOK, `"/gA="`},
		{"/v1/commit", start + `, "id": "k", "ops": [{"key": "k", "add": "9007199254740993"}]}`, http.StatusOK, `"9007199254740993"`},
	} {
		var status int
		var text []byte
		var err error
		m.settle(func() bool {
			status, text, err = route.post(m.ctx, test.path, []byte(test.body))
			return strings.Contains(string(text), `"outcome":`+show(unknown))
		})
		if status != test.status || !strings.Contains(string(text), test.contains) {
			m.failures = append(m.failures, errors.Join(fmt.Errorf("%s: got %d %s, want %d with %s", test.body, status, text, test.status, test.contains), err))
		}
	}
}
