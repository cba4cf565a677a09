//go:build !race

package budget

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"example.com/catena"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/base/text/bytesize"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/check/testsize"
	"example.com/catena/internal/cli/launch"
)

const (
	small = 128 * bytesize.MiB
	usual = 256 * bytesize.MiB
)

var (
	oneNode    = launch.Settings{Nodes: 1, Replicas: 1, MinCopies: 1, Shards: 4}
	threeNodes = launch.Settings{Nodes: 3, Shards: 24}
)

func text(size int) []byte { return bytes.Repeat([]byte("v"), size) }

func (r *rig) scan(client *catena.Client, partition string, keys int) error {
	for _, err := range client.Scan(r.Context(), partition, catena.Range{}) {
		if keys--; err != nil {
			return err
		}
	}
	if keys != 0 {
		return fmt.Errorf("the scan lacks %d keys", keys)
	}
	return nil
}

func TestManyScansOfSavedGames(t *testing.T) {
	const partitions, keys = 16, 400
	r := start(t, usual, sized(oneNode, launch.Settings{Nodes: 3, Shards: 4}))
	r.fill(partitions, keys, text(50_000))
	var clients []*catena.Client
	for range 16 {
		clients = append(clients, r.connect())
	}
	r.each(sized(64, 640), 64, func(i int) error { return r.scan(clients[i%len(clients)], key(i/4%partitions), keys) })
}

func TestJSONScansOfTinyKeys(t *testing.T) {
	const keys = 500_000
	r := start(t, usual, oneNode)
	r.fill(1, keys, text(1))
	r.each(sized(4, 32), sized(4, 16), func(int) error {
		found := 0
		for start := []byte(`""`); ; {
			body, err := r.post(0, "/v1/read", fmt.Appendf(nil, `{"partition":%q,"scan":[{"start":%s}],"paged":true}`, key(0), start))
			var reply struct {
				Pages []struct {
					Items []struct{}
					Next  json.RawMessage
				}
			}
			if err != nil || len(body) > 2*catena.MaxRequestSize || json.Unmarshal(body, &reply) != nil {
				return fmt.Errorf("a reply of %d bytes: %w", len(body), err)
			}
			if found, start = found+len(reply.Pages[0].Items), reply.Pages[0].Next; start == nil {
				break
			}
		}
		if found != keys {
			return fmt.Errorf("the scan found %d keys", found)
		}
		return nil
	})
}

func TestAFloodOfTheGreatestValues(t *testing.T) {
	r, value := start(t, usual, threeNodes), text(catena.MaxValueSize)
	r.each(sized(96, 960), 48, func(i int) error {
		if err := r.commit(catena.NewTxn(key(i%96)).Put("save", value)); err != nil {
			return err
		}
		_, err := r.client.Get(r.Context(), key(i/2%96), "save")
		return err
	})
}

// JSON spells a zero with six bytes.
func TestAFloodOfTheGreatestValuesInJSON(t *testing.T) {
	r := start(t, usual, threeNodes)
	r.fill(4, 2, make([]byte, catena.MaxValueSize-100))
	value := text(catena.MaxValueSize)
	r.each(sized(32, 320), 32, func(i int) error {
		if _, err := r.post(i, "/v1/commit", fmt.Appendf(nil, `{"partition":%q,"id":"%d","ops":[{"key":"save","put":"%s"}]}`, key(4+i%48), i, value)); err != nil {
			return err
		}
		body, err := r.post(i, "/v1/read", fmt.Appendf(nil, `{"partition":%q,"get":[%q,%q]}`, key(i%4), key(0), key(1)))
		if len(body) > 2*catena.MaxRequestSize {
			return fmt.Errorf("a reply has %d bytes", len(body))
		}
		return err
	})
}

func TestCollectingHalfOfManyValues(t *testing.T) {
	const partitions, step = 4, 500
	r, keys := start(t, small, oneNode), sized(20_000, 350_000)
	// Long names strain the collector as much as many do.
	name := func(k int) string { return key(k) + strings.Repeat("k", sized(1000, 20)) }
	value := text(4 << 10)
	r.each(partitions*keys/100, 8, func(i int) error {
		txn := catena.NewTxn(key(i % partitions))
		for k := range 100 {
			txn.Put(name(i/partitions*100+k), value)
		}
		return r.commit(txn)
	})
	r.each(partitions*keys/step, 8, func(i int) error {
		txn := catena.NewTxn(key(i % partitions))
		for k := 0; k < step; k += 2 {
			txn.Delete(name(i/partitions*step + k))
		}
		return r.commit(txn)
	})
	r.flush()
	r.rest()
}

func TestScansOfHalfDeletedPartitionsEnd(t *testing.T) {
	const partitions, keys, step = 16, 9000, 500
	r := start(t, small, launch.Settings{Nodes: 1, Replicas: 1, MinCopies: 1, Shards: 16})
	r.fill(partitions, keys, text(4<<10))
	r.each(partitions*keys/step, 8, func(i int) error {
		txn := catena.NewTxn(key(i % partitions))
		for k := 0; k < step; k += 2 {
			txn.Delete(key(i/partitions*step + k))
		}
		return r.commit(txn)
	})
	r.each(sized(32, 160), 4, func(i int) error { return r.scan(r.client, key(i%partitions), keys/2) })
}

// flush writes enough to push all earlier changes to the disk.
func (r *rig) flush() {
	r.each(400, 8, func(i int) error { return r.commit(catena.NewTxn(key(i%16)).Put("filler"+key(i), text(250_000))) })
}

// rest waits until the nodes use next to no CPU. One whose heap stays at its limit never does.
func (r *rig) rest() {
	for _, node := range r.Nodes() {
		r.until(node.Name+" rests", func() bool {
			before := r.metric(node, "process_cpu_seconds_total")
			time.Sleep(time.Second)
			return r.metric(node, "process_cpu_seconds_total")-before < 0.15
		})
	}
}

func TestDeletingManyPartitions(t *testing.T) {
	r, partitions := start(t, small, oneNode), sized(300_000, 3_000_000)
	r.each(partitions, 1000, func(i int) error { return r.commit(catena.NewTxn(key(i)).Put("k", text(1))) })
	r.each(partitions, 1000, func(i int) error { return r.commit(catena.NewTxn(key(i)).ClearPartition()) })
	r.rest()
}

func TestOneLargeReadOfEachOfManyReplicas(t *testing.T) {
	r := start(t, small, launch.Settings{Nodes: 1, Replicas: 1, MinCopies: 1, Shards: 100})
	r.fill(500, 1, text(400_000))
	r.each(500, 4, func(i int) error { return r.scan(r.client, key(i), 1) })
	r.rest()
}

func TestManyClientsThatEachSaveOnce(t *testing.T) {
	r, value := start(t, usual, oneNode), text(400_000)
	clients := make([]*catena.Client, sized(300, 1000))
	for i := range clients {
		clients[i] = r.connect()
	}
	r.each(len(clients), len(clients), func(i int) error {
		_, err := clients[i].Commit(r.Context(), catena.NewTxn(key(i)).Put("save", value))
		if err == nil {
			_, err = clients[i].Get(r.Context(), key(i), "save")
		}
		return err
	})
}

func TestClientsThatNeverReadHarmOnlyThemselves(t *testing.T) {
	const keys = 200
	r := start(t, usual, oneNode)
	r.fill(1, keys, text(50_000))
	for i := range 24 {
		op := wire.Op{Code: wire.OpScan, N: int64(i % 3 * 2)}
		request := (&wire.Request{Kind: wire.KindRead, Partition: []byte(key(0)), Ops: op.Append(nil)}).Append(nil)
		conn, err := new(transport.Network).Dial(t.Context(), r.Nodes()[0].Address, wire.ClientPath, wire.WithLevel(http.Header{}))
		r.must(err)
		defer conn.Close()
		go repeat(conn, cluster.ShardOf(key(0), oneNode.Shards), request)
	}
	var longest time.Duration
	r.each(sized(200, 2000), 1, func(i int) error {
		time.Sleep(10 * time.Millisecond)
		began := time.Now()
		_, err := r.client.Get(r.Context(), key(0), "none")
		if err == nil {
			err = r.commit(catena.NewTxn(key(0)).Put(key(0), text(1)))
		}
		longest = max(longest, time.Since(began))
		return err
	})
	t.Logf("a get and a put took at most %v", longest)
	r.each(8, 2, func(int) error { return r.scan(r.client, key(0), keys) })
}

// repeat sends a request until the connection fails, and reads nothing.
func repeat(conn net.Conn, shard cluster.ShardID, request []byte) {
	for tag := wire.Tag(0); ; tag++ {
		frame := wire.AppendCall(transport.BeginFrame(nil, shard), tag, time.Minute, request)
		transport.EndFrame(frame)
		if _, err := conn.Write(frame); err != nil {
			return
		}
		time.Sleep(10 * time.Millisecond)
	}
}

func TestATrickleOfWritesCausesFewReads(t *testing.T) {
	const partitions, keys = 40, 20
	r := start(t, usual, launch.Settings{Nodes: 1, Replicas: 1, MinCopies: 1, Shards: 10})
	r.fill(partitions, sized(500, 5000), text(5000))
	r.rest()
	node := r.Nodes()[0]
	reads := func() float64 { return r.metric(node, "catena_disk_reads_total") }
	trickle := func(seconds int) {
		r.each(2*seconds, 1, func(i int) error {
			time.Sleep(500 * time.Millisecond)
			return r.commit(catena.NewTxn(key(i%partitions)).Put(key(i%keys), text(5000)))
		})
	}
	// An idle replica flushes every 40 s, and the first flush still has the load's values.
	trickle(sized(0, 70))
	before, seconds := reads(), sized(5, 80)
	trickle(seconds)
	rate := (reads() - before) / float64(seconds)
	if t.Logf("%.0f reads a second", rate); rate > 500 {
		t.Error("a few writes set off many reads")
	}
}

func TestEverythingAtItsLimitAtOnce(t *testing.T) {
	const partitions, keys = 4, 11
	r, value := start(t, bytesize.GiB, launch.Settings{Nodes: 3, Shards: sized(24, 80)}), text(catena.MaxValueSize-2000)
	r.fill(partitions, keys, value)
	guarded := func(i int) *catena.Query {
		q := catena.NewQuery(key(i % partitions))
		for k := range keys {
			q.Guard(catena.ValueIs(key(k), nil))
		}
		return q
	}
	r.each(sized(48, 960), 48, func(i int) (err error) {
		own := "own" + key(i/6%100)
		switch i % 6 {
		case 0:
			return r.commit(catena.NewTxn(own).Put("a", value).Put("b", value))
		case 1:
			return r.scan(r.client, key(i/6%partitions), keys)
		case 2:
			_, err = r.post(i/6, "/v1/read", fmt.Appendf(nil, `{"partition":%q,"get":[%q,%q]}`, key(i/6%partitions), key(0), key(1)))
		case 3:
			_, err = r.post(i/6, "/v1/commit", fmt.Appendf(nil, `{"partition":%q,"id":"%d","ops":[{"key":"c","put":"%s"}]}`, own, i, value))
		case 4:
			// The request is small, and the entry has 16 MiB.
			txn := catena.NewTxn("moves" + key(i))
			for k := 0; k < 4 && err == nil; k++ {
				err = r.commit(catena.NewTxn("moves"+key(i)).Put(key(k), value))
				txn.Move(key(k), "to"+key(k))
			}
			return errors.Join(err, r.commit(txn), r.commit(catena.NewTxn("moves"+key(i)).ClearPartition()))
		case 5:
			// This fetches 44 MiB before its first guard fails.
			if _, err = r.client.Read(r.Context(), guarded(i/6).Get("none")); errors.Is(err, catena.ErrConflict) {
				return nil
			}
		}
		return err
	})
}

// That has cgo wherever there is a C compiler, and Pebble then takes its blocks from C's allocator.
func TestTheBudgetHoldsInTheUsualBuildToo(t *testing.T) {
	if *binary != "" {
		t.Skip("the program is given")
	}
	useTheUsualBuild(t)
	t.Run("values", TestAFloodOfTheGreatestValues)
	t.Run("scans", TestManyScansOfSavedGames)
	t.Run("clients", TestManyClientsThatEachSaveOnce)
}

func useTheUsualBuild(t *testing.T) {
	testsize.Long(t)
	t.Setenv("CGO_ENABLED", usualCgo)
	// The tag only keeps the two builds apart.
	*binary = testcluster.Binary(t, "usual")
	t.Cleanup(func() { *binary = "" })
}
