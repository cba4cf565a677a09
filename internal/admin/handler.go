package admin

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strings"

	"example.com/catena/internal/base/net/seeds"
	"example.com/catena/internal/base/net/transport"
)

const maxRequest = 16 << 10

// Backend answers the operator, by itself or by asking another process.
type Backend interface {
	Status(ctx context.Context) *Status
	// Call is given a request that has the fields that its path needs.
	Call(ctx context.Context, path string, r Request) error
}

// Refuse marks err as final: any other process would answer the same.
func Refuse(err error) error {
	if isOvertaken(err) {
		return err
	}
	return &transport.StatusError{Code: http.StatusConflict, Message: err.Error()}
}

// Overtaken is Refuse for a call whose Request.Follows is out of date.
func Overtaken(err error) error {
	return &transport.StatusError{Code: http.StatusPreconditionFailed, Message: err.Error()}
}

func isOvertaken(err error) bool { return transport.StatusOf(err) == http.StatusPreconditionFailed }

// Passing reports whether a request to a shard's head that failed with err is worth
// making again with a newer status. The head may have died, and another cluster taken its address.
func Passing(err error) bool {
	code := transport.StatusOf(err)
	return code == 0 || code == http.StatusServiceUnavailable || code == http.StatusMisdirectedRequest
}

// Routes serves the status and the operator's calls.
func Routes(mux *http.ServeMux, b Backend) {
	mux.HandleFunc("GET "+StatusPath, func(w http.ResponseWriter, r *http.Request) {
		transport.WriteJSON(w, b.Status(r.Context()))
	})
	for _, path := range []string{
		DestroyedPath, AcceptLossPath, RecoverPath, DiscardPath, DrainPath, UndrainPath, RemovePath, ReplaceMemberPath, RebuildPath, UpgradePath, AddShardsPath,
		StandbyPath, NoStandbyPath, ArchiveOpenPath, CedePath,
	} {
		mux.HandleFunc("POST "+path, func(w http.ResponseWriter, r *http.Request) { serveCall(w, r, path, b) })
	}
}

func serveCall(w http.ResponseWriter, r *http.Request, path string, b Backend) {
	request, err := decodeRequest(path, http.MaxBytesReader(w, r.Body, maxRequest))
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	if r.URL.Query().Has("follows") && !transport.Number(w, r, "follows", &request.Follows) {
		return
	}
	transport.Audit(r.Context(), strings.TrimPrefix(path, Prefix), "on", request.String())
	// The caller has given up by then, and the call could meet another outage than the one that it was for.
	end, err := seeds.Lapse(r, callTimeout)
	if err == nil {
		ctx, cancel := context.WithDeadline(r.Context(), end)
		defer cancel()
		err = b.Call(ctx, path, request)
	}
	if answer, ok := errors.AsType[*transport.StatusError](err); ok {
		http.Error(w, answer.Message, answer.Code)
	} else if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	}
}

func decodeRequest(path string, body io.Reader) (r Request, err error) {
	decoder := json.NewDecoder(body)
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&r); err != nil {
		return r, err
	}
	switch path {
	case AcceptLossPath:
		if r.Shard == nil {
			err = errors.New(`the request needs a "shard"`)
		}
	case RecoverPath:
		if len(r.Without) == 0 {
			err = errors.New(`the request needs the nodes or racks to do "without"`)
		}
	case RebuildPath:
		if r.Nodes < 1 {
			err = errors.New(`the request needs the number of "nodes"`)
		}
	case AddShardsPath:
		if r.Shards < 1 {
			err = errors.New(`the request needs the number of "shards"`)
		}
	case UpgradePath:
		if r.Level == 0 {
			err = errors.New(`the request needs a "level"`)
		}
	case ReplaceMemberPath:
		if r.Old == "" || r.New == "" {
			err = errors.New(`the request needs the addresses "old" and "new"`)
		}
	case StandbyPath, ArchiveOpenPath:
		if r.Archive == "" {
			err = errors.New(`the request needs an "archive"`)
		}
	case NoStandbyPath:
	case CedePath:
		if r.Promotion == "" {
			err = errors.New(`the request needs a "promotion"`)
		}
	default:
		if r.Node == "" {
			err = errors.New(`the request needs a "node"`)
		} else if r.Rows && r.Shard == nil {
			err = errors.New(`a request for "rows" needs a "shard"`)
		}
	}
	return r, err
}
