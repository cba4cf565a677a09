package contract

import (
	"errors"
	"strings"
	"testing"

	"example.com/catena"
)

func TestUnsetValuesAreInvalidAndLeaveTheIDFree(t *testing.T) {
	p, id := newPartition(), catena.NamedID("order")
	commit(t, catena.NewTxn(p).Add("gold", 5))
	expect := func(cause string, _ catena.Result, err error) {
		t.Helper()
		if !errors.Is(err, catena.ErrInvalid) || !strings.Contains(err.Error(), cause) {
			t.Errorf("got %v, want invalid with %q", err, cause)
		}
	}
	for cause, txn := range map[string]*catena.Txn{
		"operation 1: the prefix is empty": catena.NewTxn(p).WithID(id).Guard(catena.Exists("gold")).Add("gold", 1).DeletePrefix(""),
		"no operations":                    catena.NewTxn(p).WithID(id),
		"never set":                        catena.NewTxn(p).WithID(id).Require(catena.Condition{}),
		"zero ID":                          catena.NewTxn(p).WithID(catena.ID{}).Add("gold", 1),
	} {
		result, err := client.Commit(t.Context(), txn)
		expect(cause, result, err)
	}
	result, err := client.UpdateWithID(t.Context(), p, catena.ID{}, func(*catena.Run) error { return errors.New("the function ran") })
	expect("zero ID", result, err)
	result, err = client.UpdateWithID(t.Context(), p, id, func(run *catena.Run) error {
		run.DeletePrefix("")
		return nil
	})
	expect("prefix is empty", result, err)
	replayIs := replayCheck(t)
	if r := commit(t, catena.NewTxn(p).WithID(id).Add("gold", 1)); !replayIs(r.Replay, false) || r.Counters[0] != 6 {
		t.Errorf("the ID then gave %+v", r)
	}
	if blank, err := catena.NewClient(address, &catena.Options{ClusterID: "\r\n"}); err == nil {
		blank.Close()
		t.Error("a blank cluster ID was taken")
	}
}

func TestAnUpdateMayDecideToDoNothing(t *testing.T) {
	p, replayIs := newPartition(), replayCheck(t)
	for _, replay := range []bool{false, true} {
		r, err := client.UpdateWithID(t.Context(), p, catena.NamedID("order"), func(*catena.Run) error { return nil })
		if err != nil || !replayIs(r.Replay, replay) {
			t.Errorf("got %+v, %v", r, err)
		}
	}
}
