package gateway

import (
	"cmp"
	"context"
	"iter"
	"slices"

	"connectrpc.com/connect"

	"example.com/catena/api"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/base/protocol/wire"
)

// request is that of a commit, a read or a resolve.
type request interface{ GetPartition() string }

// permit returns why the caller may not make a request, or nil. The shard cannot tell, since it sees the node's certificate.
func permit(caller *transport.Caller, req request) error {
	need := transport.Writer
	if _, isRead := req.(*api.ReadRequest); isRead {
		need = transport.Reader
	}
	if caller.Has(need) {
		return nil
	}
	for partition := range partitionsOf(req) {
		if err := caller.Require(need, partition); err != nil {
			return err
		}
	}
	return nil
}

// partitionsOf yields every partition that a request names, its own first, and some perhaps more than once.
func partitionsOf(req request) iter.Seq[string] {
	return func(yield func(string) bool) {
		more := yield(req.GetPartition())
		name := func(partition *string) { more = more && (partition == nil || yield(*partition)) }
		nameAll := func(ops []*api.Operation) {
			for _, op := range ops {
				name(op.Partition)
				name(op.ToPartition)
			}
		}
		switch req := req.(type) {
		case *api.CommitRequest:
			nameAll(req.GetGuards())
			nameAll(req.GetOps())
		case *api.ReadRequest:
			nameAll(req.GetGuards())
			for _, place := range req.GetGetIn() {
				name(&place.Partition)
			}
			for _, scan := range req.GetScan() {
				name(scan.Partition)
			}
		}
	}
}

// permitAlone is permit for a request that is in no batch or stream.
func permitAlone(ctx context.Context, req request) error {
	if err := permit(new(transport.CallerOf(ctx)), req); err != nil {
		return connect.NewError(connect.CodePermissionDenied, err)
	}
	return nil
}

// requestOf returns nil for a call that has none.
func requestOf(call *api.Call) request {
	switch r := call.GetRequest().(type) {
	case *api.Call_Commit:
		return r.Commit
	case *api.Call_Read:
		return r.Read
	case *api.Call_Resolve:
		return r.Resolve
	}
	return nil
}

// auditClear logs each partition that a commit clears, before it is sent. Its limits have not been checked yet.
func auditClear(ctx context.Context, req *api.CommitRequest) {
	short := func(s string) string { return s[:min(len(s), wire.MaxPartition)] }
	var logged []string
	for _, op := range req.GetOps() {
		if !op.GetClearPartition() || len(logged) == wire.MaxPartitions {
			continue
		}
		if partition := valueOr(op.Partition, req.GetPartition()); !slices.Contains(logged, partition) {
			logged = append(logged, partition)
			transport.Audit(ctx, "clear_partition", "partition", short(partition), "id", short(cmp.Or(req.GetId(), req.GetExpiringId())))
		}
	}
}
