package backup

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/base/cluster"
	"example.com/catena/internal/base/transport"
)

// releasedCluster is one empty shard whose head answers as those of 0.4.0 do, with no word of a format.
func releasedCluster(t *testing.T) *Cluster {
	network, mux := new(transport.Network), http.NewServeMux()
	port, err := network.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	mux.HandleFunc(admin.StatusPath, func(w http.ResponseWriter, _ *http.Request) {
		transport.WriteJSON(w, admin.Status{
			Current: true, Settings: cluster.Settings{Shards: 1},
			Nodes:  []admin.Node{{Name: "head", Address: port.Addr().String()}},
			Shards: []admin.Shard{{Members: []admin.Member{{Node: "head"}}}},
		})
	})
	mux.HandleFunc(restorePath, func(w http.ResponseWriter, r *http.Request) {
		if r.ContentLength > 0 {
			t.Error("the head was sent a step of the restore")
		}
		fmt.Fprint(w, `{"stage":0}`)
	})
	mux.HandleFunc(cutPath, func(w http.ResponseWriter, r *http.Request) {
		conn, err := transport.Accept(w, r)
		if err != nil {
			return
		}
		defer conn.Close()
		st, answers := newStream(conn, 0), map[kind][]byte{kindCut: []byte(`{}`), kindScan: xxh3.New().Sum(nil)}
		for k, _, err := st.receive(); err == nil; k, _, err = st.receive() {
			_ = st.send(k, answers[k])
		}
	})
	server := network.Server(mux)
	go func() { _ = server.Serve(port) }()
	t.Cleanup(func() { _ = server.Close() })
	c, err := Connect(context.Background(), network, admin.NewRelay(network, []string{port.Addr().String()}, ""), time.Minute)
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func TestABackupHasTheFormatOfItsNodesAndRestoresOnlyWhereThatIsKnown(t *testing.T) {
	c, o := releasedCluster(t), Options{Dir: filepath.Join(t.TempDir(), "backup"), Parallel: 1, Progress: io.Discard}
	m, err := c.Backup(t.Context(), o, 0)
	if err != nil {
		t.Fatal(err)
	}
	if m.Format != firstFormat {
		t.Errorf("the backup has format %d, which its own cluster's release refuses", m.Format)
	}
	m.Format = format
	if err := m.write(o.Dir); err != nil {
		t.Fatal(err)
	}
	if _, err := c.Restore(t.Context(), o); !strings.Contains(fmt.Sprint(err), "upgrade the cluster") {
		t.Errorf("a restore of format %d gave %v", format, err)
	}
}
