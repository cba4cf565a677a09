package gateway

import (
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"example.com/catena"
	"example.com/catena/api"
	"example.com/catena/internal/base/protocol/wire"
)

var errNoID = invalid(errors.New("a write needs an id or an expiring_id"))

// Txn converts a request. If that has no ID, neither has the Txn yet. The error is a *catena.Error.
func Txn(req *api.CommitRequest) (*catena.Txn, error) {
	txn := new(catena.Txn)
	return txn, buildTxn(txn, req)
}

func buildTxn(txn *catena.Txn, req *api.CommitRequest) error {
	id, err := requestID(req, req.GetRequestId() != nil)
	if err != nil {
		return err
	}
	home := req.GetPartition()
	txn.Reset(home)
	if err := eachGuard(req.GetGuards(), home, func(partition string, c catena.Condition) { txn.In(partition).Guard(c) }); err != nil {
		return err
	}
	if err := identify(txn, id, req.KeepIdMs, req.BeganAtMs); err != nil {
		return err
	}
	if req.GetUpdate() {
		txn.AsRun()
	}
	for i, op := range req.GetOps() {
		part := txn
		if op.Partition != nil {
			part = txn.In(*op.Partition)
		}
		if err := addOperation(part, op); err != nil {
			return invalid(fmt.Errorf("operation %d: %w", i, err))
		}
	}
	return nil
}

// identify gives a Txn its ID, unless that is zero, with the fields keep_id_ms and began_at_ms.
func identify(txn *catena.Txn, id catena.ID, keep, began *int64) error {
	if keep != nil {
		if id.IsZero() || *keep < 1 || *keep > wire.MaxLifetime {
			return invalid(errors.New("keep_id_ms needs an id, and is 1 ms to 100 years"))
		}
		id = id.KeptFor(time.Duration(*keep) * time.Millisecond)
	}
	if began != nil {
		if id.IsZero() || id.IsExpiring() || *began == 0 {
			return invalid(errors.New("began_at_ms needs an id, and is not 0"))
		}
		txn.BegunAt(time.UnixMilli(*began))
	} else {
		txn.BegunAt(time.Time{})
	}
	if !id.IsZero() {
		txn.WithID(id)
	}
	return nil
}

func query(req *api.ReadRequest) (*catena.Query, error) {
	if err := known(req); err != nil {
		return nil, invalid(err)
	}
	home := req.GetPartition()
	whole, keys := catena.NewQuery(home).Paged(), keysOf(req)
	if err := eachGuard(req.GetGuards(), home, func(partition string, c catena.Condition) { whole.In(partition).Guard(c) }); err != nil {
		return nil, err
	}
	atHome := len(keys) - len(req.GetGetIn())
	whole.Get(keys[:atHome]...)
	for i, place := range req.GetGetIn() {
		if err := known(place); err != nil {
			return nil, invalid(fmt.Errorf("get_in %d: %w", i, err))
		}
		whole.In(place.GetPartition()).Get(keys[atHome+i])
	}
	limits := scanLimits(req.GetScan())
	for i, scan := range req.GetScan() {
		if err := known(scan); err != nil {
			return nil, invalid(fmt.Errorf("scan %d: %w", i, err))
		}
		q := whole.In(valueOr(scan.Partition, home))
		switch keys := ScanRange(either(scan.GetPrefix(), scan.GetPrefixBytes()), rangeOf(scan)); {
		case scan.GetCount() && scan.GetReverse():
			return nil, invalid(fmt.Errorf("scan %d: a count cannot go in reverse", i))
		case scan.GetCount():
			q.Count(keys, int(scan.GetLimit()))
		case scan.GetReverse():
			q.ScanReverse(keys, limits[i])
		default:
			q.Scan(keys, limits[i])
		}
	}
	return whole, nil
}

// ScanRange returns the keys that have the prefix and are within the bounds.
func ScanRange(prefix string, bounds catena.Range) catena.Range {
	r := catena.Prefix(prefix)
	if r.Start = max(r.Start, bounds.Start); bounds.End != "" && (r.End == "" || bounds.End < r.End) {
		r.End = bounds.End
	}
	return r
}

func keysOf(req *api.ReadRequest) []string {
	keys := append([]string(nil), req.GetGet()...)
	for _, key := range req.GetGetBytes() {
		keys = append(keys, string(key))
	}
	for _, place := range req.GetGetIn() {
		keys = append(keys, either(place.GetKey(), place.GetKeyBytes()))
	}
	return keys
}

type identified interface {
	proto.Message
	GetId() string
	GetExpiringId() string
}

func requestID(req identified, given bool) (catena.ID, error) {
	if err := known(req); err != nil {
		return catena.ID{}, invalid(err)
	}
	switch {
	case !given:
		return catena.ID{}, nil
	case req.GetExpiringId() == "":
		return catena.NamedID(req.GetId()), nil
	}
	id, err := catena.ParseExpiringID(req.GetExpiringId())
	if err != nil {
		return id, invalid(err)
	}
	return id, nil
}

func eachGuard(ops []*api.Operation, home string, add func(partition string, c catena.Condition)) error {
	for i, op := range ops {
		err := checkShape(op)
		c, ok := condition(op)
		if err == nil && !ok {
			err = errors.New("a guard must be a condition")
		}
		if err != nil {
			return invalid(fmt.Errorf("guard %d: %w", i, err))
		}
		add(valueOr(op.Partition, home), c)
	}
	return nil
}

// checkShape refuses the mixtures of fields that the schema cannot rule out.
func checkShape(op *api.Operation) error {
	if err := known(op); err != nil {
		return err
	}
	_, add := op.GetAction().(*api.Operation_Add)
	if !add && (op.Floor != nil || op.Ceiling != nil) {
		return errors.New("only an add takes a floor or a ceiling")
	}
	if op.ToPartition != nil && op.GetMoveTo() == "" && len(op.GetMoveToBytes()) == 0 {
		return errors.New("to_partition needs a move_to with a key")
	}
	if op.TtlMs != nil && !isPut(op) {
		return errors.New("only a put takes ttl_ms; give any other key its lifetime with renew_ms")
	}
	switch action := op.GetAction().(type) {
	case *api.Operation_Persist:
		if !action.Persist {
			return errors.New("persist must be true")
		}
	case nil:
		return errors.New("there is no action, such as put, add or spend, or it was given no value")
	case *api.Operation_Get:
		if !action.Get {
			return errors.New("get must be true")
		}
	case *api.Operation_Delete:
		if !action.Delete {
			return errors.New("delete must be true")
		}
	case *api.Operation_DeletePrefix, *api.Operation_DeletePrefixBytes:
		if op.GetSubject() != nil {
			return errors.New("delete_prefix takes no key")
		}
	case *api.Operation_ClearPartition:
		if !action.ClearPartition {
			return errors.New("clear_partition must be true")
		}
		if op.GetSubject() != nil {
			return errors.New("clear_partition takes no key")
		}
	case *api.Operation_RangeIs:
		if op.GetSubject() != nil {
			return errors.New("range_is takes no key")
		}
		if size := len(action.RangeIs.GetDigest()); size != len(catena.Digest{}) {
			return fmt.Errorf("the digest has %d bytes, not %d", size, len(catena.Digest{}))
		}
	}
	return nil
}

func addOperation(txn *catena.Txn, op *api.Operation) error {
	if err := checkShape(op); err != nil {
		return err
	}
	key := either(op.GetKey(), op.GetKeyBytes())
	switch action := op.GetAction().(type) {
	case *api.Operation_Put:
		return addPut(txn, op, key, []byte(action.Put))
	case *api.Operation_PutBytes:
		return addPut(txn, op, key, action.PutBytes)
	case *api.Operation_RenewMs:
		ttl, err := lifetime(action.RenewMs)
		txn.Renew(key, ttl)
		return err
	case *api.Operation_ExpireAtMs:
		txn.ExpireAt(key, time.UnixMilli(action.ExpireAtMs))
	case *api.Operation_Persist:
		txn.Persist(key)
	case *api.Operation_SetCounter:
		txn.SetCounter(key, action.SetCounter)
	case *api.Operation_Add:
		txn.AddWithin(key, action.Add, valueOr(op.Floor, catena.NoFloor), valueOr(op.Ceiling, catena.NoCeiling))
	case *api.Operation_Spend:
		txn.Spend(key, action.Spend)
	case *api.Operation_Credit:
		txn.Credit(key, action.Credit)
	case *api.Operation_Delete:
		txn.Delete(key)
	case *api.Operation_Get:
		txn.Get(key)
	case *api.Operation_ClearPartition:
		txn.ClearPartition()
	case *api.Operation_DeletePrefix, *api.Operation_DeletePrefixBytes:
		txn.DeletePrefix(either(op.GetDeletePrefix(), op.GetDeletePrefixBytes()))
	case *api.Operation_MoveTo, *api.Operation_MoveToBytes:
		if to := either(op.GetMoveTo(), op.GetMoveToBytes()); op.ToPartition != nil {
			txn.MoveTo(key, *op.ToPartition, to)
		} else {
			txn.Move(key, to)
		}
	default:
		c, _ := condition(op)
		txn.Require(c)
	}
	return nil
}

// condition returns false if op is not a condition.
func condition(op *api.Operation) (catena.Condition, bool) {
	key := either(op.GetKey(), op.GetKeyBytes())
	switch action := op.GetAction().(type) {
	case *api.Operation_Exists:
		if action.Exists {
			return catena.Exists(key), true
		}
		return catena.Absent(key), true
	case *api.Operation_VersionIs:
		return catena.VersionIs(key, catena.Version(action.VersionIs)), true
	case *api.Operation_ValueIs:
		return catena.ValueIs(key, []byte(action.ValueIs)), true
	case *api.Operation_ValueIsBytes:
		return catena.ValueIs(key, action.ValueIsBytes), true
	case *api.Operation_AtLeast:
		return catena.AtLeast(key, action.AtLeast), true
	case *api.Operation_AtMost:
		return catena.AtMost(key, action.AtMost), true
	case *api.Operation_RangeIs:
		var digest catena.Digest
		copy(digest[:], action.RangeIs.GetDigest())
		return catena.RangeUnchanged(rangeOf(action.RangeIs), digest), true
	default:
		return catena.Condition{}, false
	}
}

type bounded interface {
	GetStart() string
	GetStartBytes() []byte
	GetEnd() string
	GetEndBytes() []byte
}

func rangeOf(b bounded) catena.Range {
	return catena.Range{Start: either(b.GetStart(), b.GetStartBytes()), End: either(b.GetEnd(), b.GetEndBytes())}
}

// either joins the two fields of a pair, of which at most one is set.
func either(text string, binary []byte) string { return text + string(binary) }

func valueOr[T any](given *T, otherwise T) T {
	if given == nil {
		return otherwise
	}
	return *given
}

// known refuses a binary message from a newer schema, whose extra field may be a safeguard.
func known(m proto.Message) error {
	if len(m.ProtoReflect().GetUnknown()) > 0 {
		return fmt.Errorf("the %s has a field that this node does not know", m.ProtoReflect().Descriptor().Name())
	}
	return nil
}

func invalid(err error) error {
	return &catena.Error{Outcome: catena.Invalid, Reason: catena.ReasonBadRequest, Op: -1, Message: err.Error()}
}
