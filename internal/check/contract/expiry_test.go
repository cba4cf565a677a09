package contract

import (
	"testing"
	"time"

	"example.com/catena"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

func expiryScript() []step {
	const at = `"4102444800000"`
	return []step{
		ops(`{"key":"b","put":"text","ttl_ms":3600000},{"key":"n","add":5},{"key":"n","expire_at_ms":`+at+`},{"key":"n","add":1},{"key":"n","move_to":"m"},{"key":"m","get":true}`,
			`{"items":[{"counter":"6","expires_at_ms":`+at+`}]}`),
		ops(`{"key":"b","renew_ms":7200000},{"key":"b","expire_at_ms":`+at+`}`, ok),
		holds(`[{"key":"b","value":"text","expires_at_ms":` + at + `},{"key":"m","counter":"6","expires_at_ms":` + at + `}]`),
		ops(`{"key":"b","persist":true},{"key":"m","set_counter":1}`, ok),
		holds(`[{"key":"b","value":"text","expires_at_ms":null},{"key":"m","expires_at_ms":null}]`),
		ops(`{"key":"b","expire_at_ms":"1000000000000"}`, ok),
		refused(`{"key":"b","renew_ms":1000}`, "MISSING", 0),
		{"read", `{"get":["b"]}`, `{"items":[{"missing":true}]}`},
		badRequest("commit", `{"ops":[{"key":"m","put":"x","ttl_ms":0}]}`),
		badRequest("commit", `{"ops":[{"key":"m","renew_ms":-1}]}`),
		badRequest("commit", `{"ops":[{"key":"m","renew_ms":"9223372036854775807"}]}`),
		badRequest("commit", `{"ops":[{"key":"m","add":1,"ttl_ms":5}]}`),
		badRequest("commit", `{"ops":[{"key":"m","expire_at_ms":4102444800}]}`),
		badRequest("commit", `{"ops":[{"key":"m","expire_at_ms":0}]}`),
		badRequest("commit", `{"ops":[{"key":"m","persist":false}]}`),
		badRequest("commit", `{"guards":[{"key":"m","exists":true,"ttl_ms":5}]}`),
	}
}

func TestAKeyThatNobodyNamesExpires(t *testing.T) {
	t.Parallel()
	p := newPartition()
	sent := time.Now().Truncate(time.Millisecond)
	result := commit(t, catena.NewTxn(p).PutFor("mail", nil, 300*time.Millisecond).Get("mail").PutFor("kept", nil, time.Hour))
	deadline := result.Values[0].ExpiresAt
	if deadline.Before(sent.Add(300*time.Millisecond)) || deadline.After(time.Now().Add(time.Minute)) {
		t.Errorf("a put at %v has the deadline %v", sent, deadline)
	}
	for len(read(t, catena.NewQuery(p).Scan(catena.Range{}, 0)).Pages[0].Items) != 1 {
		if time.Since(deadline) > time.Minute {
			t.Fatal("the key has stayed")
		}
		time.Sleep(10 * time.Millisecond)
	}
	if time.Now().Before(deadline) {
		t.Error("the key has gone early")
	}
	_, err := client.Commit(t.Context(), catena.NewTxn(p).Renew("kept", 30))
	expect(t, err, catena.Invalid, catena.ReasonBadRequest)
}

func TestARunSeesWhatItHasRenewed(t *testing.T) {
	t.Parallel()
	p := newPartition()
	commit(t, catena.NewTxn(p).PutFor("a", []byte("old"), time.Hour))
	_, err := client.Update(t.Context(), p, func(run *catena.Run) error {
		run.Renew("a", time.Hour)
		run.Persist("a")
		run.PutFor("b", []byte("new"), time.Hour)
		items, err := run.Scan(catena.Range{}, 0)
		if err == nil && (len(items) != 2 || string(items[0].Bytes) != "old" || !items[0].ExpiresAt.IsZero() || string(items[1].Bytes) != "new") {
			t.Errorf("the run sees %v", items)
		}
		return err
	})
	if s := read(t, catena.NewQuery(p).Get("a", "b")); err != nil || !s.Values[0].ExpiresAt.IsZero() || s.Values[1].ExpiresAt.IsZero() {
		t.Errorf("after the update (%v): %v", err, s.Values)
	}
}

// A head's bound on the members' time is loose after a late message, but it tightens by itself.
func TestALifetimeIsNoLongerThanAsked(t *testing.T) {
	t.Parallel()
	const slack = 50 * time.Millisecond
	p := newPartition()
	for began := time.Now(); ; time.Sleep(slack) {
		got := commit(t, catena.NewTxn(p).PutFor("a", nil, time.Hour).Get("a").PutFor("b", nil, 2*time.Hour).Get("b")).Values
		if apart := got[1].ExpiresAt.Sub(got[0].ExpiresAt); apart != time.Hour {
			t.Fatalf("the deadlines of one commit are %v apart", apart)
		}
		if left := time.Until(got[0].ExpiresAt); left <= time.Hour+slack {
			return
		} else if time.Since(began) > time.Minute {
			t.Fatalf("a lifetime of an hour is %v", left)
		}
	}
}

// That bound is loose by one round trip at most, and none has taken longer than the cluster has run.
func TestNoLifetimeIsLongerThanALateMessageExplains(t *testing.T) {
	t.Parallel()
	binary, founded := testcluster.Binary(t), time.Now()
	c := testcluster.New(t, testcluster.Options{Binary: binary, Settings: launch.Settings{Nodes: 1, Replicas: 1, Shards: 1}, MemberFlags: testcluster.PatientService})
	young, err := catena.NewClient(c.Address(), &catena.Options{Timeout: time.Minute})
	if err != nil {
		t.Fatal(err)
	}
	defer young.Close()
	for range 500 {
		result, err := young.Commit(t.Context(), catena.NewTxn("p").PutFor("a", nil, time.Hour).Get("a"))
		if err != nil {
			t.Fatal(err)
		}
		if added, age := time.Until(result.Values[0].ExpiresAt)-time.Hour, time.Since(founded); added > age {
			t.Fatalf("a cluster that is %v old adds %v to a lifetime", age, added)
		}
	}
}
