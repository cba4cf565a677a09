package store

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
)

// BenchmarkSpanningTrade has a head and two other members, which have both partitions.
func BenchmarkSpanningTrade(b *testing.B) {
	const atOnce, players = 16, 1024
	members := openReplicas(b, newEnv(b, vfs.NewMem(), 1<<30), "head", "middle", "tail")
	head := members[0]
	head.clock.WaitingRoom = 8 << 20
	var bodies [players][]byte
	for i := range bodies {
		gold, sword := fmt.Sprint("player", i, "/gold"), fmt.Sprint("player", i, "/sword")
		bodies[i] = encodeOps([]wire.Op{add(gold, 1), put(sword, make([]byte, 100)), moveTo(sword, "guest"), in("guest", add(gold, 1))})
		bodies[i] = slices.Concat(encodeOps([]wire.Op{{Code: wire.OpDelete, Key: []byte(sword), Partition: []byte("guest")}}), bodies[i])
	}
	var (
		calls [atOnce]Call
		heard [][]byte
	)
	b.ReportAllocs()
	for n := 0; n < b.N; n += atOnce {
		for i := range calls {
			r := wire.Request{Kind: wire.KindCommit, Spans: true, Partition: []byte("home"), Expiring: uuidAt(head.clock.Wall, uint64(n+i)), Ops: bodies[(n+i)%players]}
			calls[i] = Call{Request: r.Append(calls[i].Request[:0])}
		}
		for left := calls[:]; len(left)+len(heard) > 0 || head.Crossing(); {
			now := head.now()
			now.Heard, heard = heard, nil
			entry, used := head.Execute(left, now, func(_ *Call, reply []byte) {
				if status, _ := wire.Peek(reply); status != wire.Applied {
					b.Fatalf("a trade gets %q", reply)
				}
			})
			for i := 0; entry.Made() && i < len(members); i++ {
				members[i].apply(cluster.Entry{Position: entry.Position, Payload: entry.Payload})
			}
			entry.Buffer.Release()
			for _, letter := range slices.Concat(entry.Mail.Now, entry.Mail.Committed.Open()) {
				heard = append(heard, letter.Body)
			}
			if parked, _ := head.Parked(); parked > 0 && len(left) == used {
				head.until(func() bool { left = head.Warmed(); return len(left) > 0 || head.Crossing() })
			} else {
				left = left[used:]
			}
		}
	}
}
