package catena

import (
	"strings"
	"testing"

	"example.com/catena/internal/base/wire"
)

func TestAnOldNodesRefusalOfANewerCallNamesTheLevel(t *testing.T) {
	f := newFakeCluster(t, 1, 1)
	f.nodes[0].always(wire.Outcome{Status: wire.Invalid, Reason: wire.ReasonBadRequest, Message: wire.ErrMalformed.Error()})
	c := f.client(nil)
	for want, txn := range map[string]*Txn{"a credit needs level 1": NewTxn("p").Credit("fees", 1), "malformed": put("p")} {
		if err := beginCommit(t, c, txn).expect(Invalid).err; !strings.Contains(err.Error(), want) {
			t.Errorf("got %q, want %q", err, want)
		}
	}
}
