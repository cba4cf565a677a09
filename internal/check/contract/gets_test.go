package contract

import (
	"bytes"
	"context"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"example.com/catena"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/wire"
)

// countingNetwork counts the bytes that come on the connections of small writes, and on the others.
type countingNetwork struct {
	transport.Network
	withWrites, apart atomic.Int64
}

func (n *countingNetwork) Dial(ctx context.Context, address, path string, header http.Header) (net.Conn, error) {
	conn, err := n.Network.Dial(ctx, address, path, header)
	if wire.WantsShortAnswers(header) {
		return countingConn{conn, &n.withWrites}, err
	}
	return countingConn{conn, &n.apart}, err
}

type countingConn struct {
	net.Conn
	read *atomic.Int64
}

func (c countingConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.read.Add(int64(n))
	return n, err
}

func TestOnlyShortAnswersShareTheConnectionOfSmallWrites(t *testing.T) {
	p, network := newPartition(), new(countingNetwork)
	values := map[string][]byte{"name": []byte("kestrel"), "save": bytes.Repeat([]byte("s"), wire.Large)}
	commit(t, catena.NewTxn(p).Put("name", values["name"]).Put("save", values["save"]))
	c, err := catena.NewClient(address, &catena.Options{Network: network, Timeout: time.Minute})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	wentApart := func(key string) bool {
		before := network.apart.Load()
		if v, err := c.Get(t.Context(), p, key); err != nil || !bytes.Equal(v.Bytes, values[key]) {
			t.Fatalf("the get of %s found %d bytes, %v", key, len(v.Bytes), err)
		}
		return network.apart.Load() > before
	}
	if wentApart("name") {
		t.Fatal("a short get took a connection of its own")
	}
	if !wentApart("save") || network.withWrites.Load() >= wire.Large {
		t.Fatal("a large answer came on the connection of small writes")
	}
	if !wentApart("name") {
		t.Fatal("a client that reads large values would ask for each twice")
	}
	for gets := 0; wentApart("name"); gets++ {
		if gets == 10_000 {
			t.Fatal("short gets never return to the connection of small writes")
		}
	}
}
