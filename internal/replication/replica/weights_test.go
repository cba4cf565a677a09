package replica

import (
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/storage/store"
)

// blindPut has an expiring ID, so it never waits for the disk.
func blindPut(partition string, size int) []byte {
	var id wire.UUID
	_, _ = rand.Read(id[:])
	binary.BigEndian.PutUint64(id[:], uint64(time.Now().UnixMilli())<<16|0x7000)
	op := wire.Op{Code: wire.OpPut, Key: []byte("key"), Value: make([]byte, size)}
	return (&wire.Request{Kind: wire.KindCommit, Partition: []byte(partition), Expiring: id, Ops: op.Append(nil)}).Append(nil)
}

func TestABacklogOfSmallWritesGetsMostOfTheWork(t *testing.T) {
	const trades, tradeSize, saves, saveSize = 2000, 200, 100, 64 << 10
	r := newRig(t)
	r.floor = maxShare
	a := r.start("a")
	r.open(1, a.as(cluster.Full))
	step := a.stepByHand()
	trader, saver := a.connect(), a.connect()
	var requests [][]byte
	for n := range trades {
		requests = append(requests, blindPut(fmt.Sprint("trades", n%10), tradeSize))
	}
	at := a.now()
	for n := range saves {
		saver.sendAt(at, time.Hour, blindPut(fmt.Sprint("saves", n%10), saveSize))
	}
	for _, request := range requests {
		trader.sendAt(at, time.Hour, request)
	}
	last, ahead := trader.versionOf(trades, step), 0
	for tag := range wire.Tag(saves) {
		stepUntil(r, step, func() bool { return saver.reply(tag+1) != nil })
		if status, _ := wire.Peek(saver.reply(tag + 1)); status == wire.Applied && saver.versionOf(tag+1, step) < last {
			ahead++
		}
	}
	if most := (trades*len(requests[0])*largeBytes/smallParts + 2*bulkBatch) / saveSize; ahead == 0 || ahead > most {
		t.Fatalf("%d saves ran before the last trade, want 1 to %d", ahead, most)
	}
}

func TestASaveDoesNotWaitBehindItsPartitionsTrades(t *testing.T) {
	r := newRig(t)
	r.floor = maxShare
	a := r.start("a")
	r.open(1, a.as(cluster.Full))
	a.stepByHand()
	save := store.Call{Request: blindPut("realm", 64<<10), Deadline: time.Hour}
	l := lineup{arrived: append(slices.Repeat([]store.Call{{Request: blindPut("realm", 200), Deadline: time.Hour}}, 2000), save)}
	l.postpone(a.all()[0])
	batch := l.next(a.all()[0], 2)
	if len(batch) != 2 || len(batch[1].Request) != len(save.Request) {
		t.Fatalf("the save is not the second of %d calls", len(batch))
	}
}
