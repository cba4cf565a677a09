package promises

import (
	"context"
	"fmt"
	"path/filepath"
	"time"

	"example.com/catena"
)

// checkOlderHome imports a home that knows only of a name's ended use, beside a guest that has been paid by a later one.
// No check follows that, so the guest's trace alone must stop a new delivery. A forced recovery would add other rules, so this comes first.
func (o *operator) checkOlderHome() error {
	l := o.load
	home, guest := l.prefix+"older-home", l.prefix+"newer-guest"
	deliver := func(client *catena.Client, keep time.Duration) reply {
		ctx, cancel := context.WithTimeout(o.ctx, patience)
		defer cancel()
		txn := catena.NewTxn(home).WithID(catena.NamedID("order").KeptFor(keep)).Add(countKey, 1)
		txn.In(guest).Credit(countKey, 1)
		return replyOf(client.Commit(ctx, txn))
	}
	var files []string
	for _, use := range []struct {
		keep     time.Duration
		exported string
	}{{time.Second, home}, {longKeep, guest}} {
		if got := deliver(l.clients[0].client, use.keep); got.Outcome != applied || got.Replay {
			return fmt.Errorf("a delivery of a free name is answered with %+v", got)
		}
		// The name that is kept for a second ends meanwhile.
		time.Sleep(3 * time.Second)
		files = append(files, filepath.Join(o.dir, use.exported+".jsonl"))
		if _, err := o.export(files[len(files)-1], "--partition", use.exported); err != nil {
			return err
		}
	}
	return o.withImportOf(files, func(spare *cluster) error {
		route, err := l.dial(spare.addresses()[0], false)
		if err != nil {
			return err
		}
		defer route.client.Close()
		if got := deliver(route.client, longKeep); got.Outcome != tooOld {
			l.judged.fail(promiseOnce, guest, "a home from before the name's last use answers a new delivery with %+v", got)
		}
		return nil
	})
}
