package feedserver

import (
	"io"
	"net/http"
	"time"

	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/changes"
	"example.com/catena/internal/base/protocol/cluster"
	"example.com/catena/internal/base/protocol/wire"
	"example.com/catena/internal/replication/replica"
	"example.com/catena/internal/storage/store"
	"example.com/catena/internal/storage/store/record"
)

// serveSettings commits the settings in the body, or an empty entry if it has none, and answers with the reach after that.
func (s *Server) serveSettings(w http.ResponseWriter, r *http.Request) {
	var shard cluster.ShardID
	if !transport.Number(w, r, "shard", &shard) {
		return
	}
	var rec record.Record
	body, err := io.ReadAll(io.LimitReader(r.Body, wire.Short))
	if d, set := wire.NewDecoder(body), new(store.ChangeFeed); err == nil && d.More() {
		if set.Decode(&d); d.Err() != nil || d.More() {
			http.Error(w, "the settings of the change feed are malformed", http.StatusBadRequest)
			return
		}
		if !r.URL.Query().Has("seq") {
			http.Error(w, "the command is too old to change the feed safely; upgrade it", http.StatusBadRequest)
			return
		}
		if !transport.Number(w, r, "epoch", &set.After.Epoch) || !transport.Number(w, r, "seq", &set.After.Seq) {
			return
		}
		rec = set
		transport.Audit(r.Context(), "feed", "shard", shard, "keep", set.Keep, "keep_values", set.KeepValues, "size", set.Size)
	}
	var after replica.Committed
	if err == nil {
		after, err = s.replicas.Commit(r.Context(), shard, rec)
	}
	now := changes.Standing{At: after.At}
	if db := s.replicas.Store(shard); db != nil && err == nil {
		now.Reach, now.Time = db.FeedReach(), max(db.FeedTime(), time.Now().UnixMilli())
	} else if err == nil {
		err = errGone
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	transport.WriteJSON(w, now)
}
