package serve

import (
	"context"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"example.com/catena/internal/backup/protocol"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/sleep"
	"example.com/catena/internal/storage/store/engine"
)

// keeper decides how long a node keeps its cuts.
type keeper struct {
	cuts *engine.Cuts
	disk func() *cluster.Disk

	mu sync.Mutex
	// wanted is by the backup's name.
	wanted map[string]want
}

type want struct {
	at   time.Time
	host string
}

func (s *server) serveKeep(w http.ResponseWriter, r *http.Request) {
	conn, err := transport.Accept(w, r)
	if err != nil {
		return
	}
	defer conn.Close()
	transport.Audit(r.Context(), "keep-cuts")
	host, _, _ := net.SplitHostPort(r.RemoteAddr)
	for st := protocol.NewConn(conn, 0); err == nil; {
		var word protocol.Reminder
		if err = st.ExpectCall(&word, protocol.ShortCutLife); err == nil {
			s.noteTime(&s.backedUp, word.Finished)
			s.archives.noteRelease(word.ReleasedArchive, time.Now().UnixMilli())
			err = st.SendCall(s.keeper.remind(word, host))
		}
	}
}

func (k *keeper) remind(word protocol.Reminder, host string) (held []protocol.HeldCut) {
	for _, cut := range k.cuts.All() {
		if cut.Name != word.Name {
			continue
		}
		if word.Release || slices.Contains(word.Drop, cut.Copy) {
			cut.Drop()
		} else {
			held = append(held, protocol.HeldCut{Shard: cut.Shard, Position: cut.Position, Copy: cut.Copy})
		}
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if delete(k.wanted, word.Name); len(held) > 0 {
		k.wanted[word.Name] = want{time.Now(), host}
	}
	return held
}

func (k *keeper) run(ctx context.Context) {
	for sleep.For(ctx, protocol.ShortCutLife/6) {
		k.expire(time.Now())
	}
}

func (k *keeper) expire(now time.Time) {
	k.mu.Lock()
	defer k.mu.Unlock()
	left := map[string]bool{}
	for _, cut := range k.cuts.All() {
		last, asked := k.wanted[cut.Name]
		life := protocol.ShortCutLife
		if (asked || cut.Found) && k.disk().State == cluster.DiskOK {
			life = protocol.CutLife
		}
		if now.Sub(cut.Since) > life && now.Sub(last.at) > life {
			cut.Drop()
		} else {
			left[cut.Name] = true
		}
	}
	maps.DeleteFunc(k.wanted, func(name string, _ want) bool { return !left[name] })
}

func (k *keeper) hosts() (hosts []string) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, w := range k.wanted {
		hosts = append(hosts, w.host)
	}
	return hosts
}
