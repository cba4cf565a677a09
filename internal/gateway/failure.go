package gateway

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/json"
	"errors"
	"net/http"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/anypb"

	"example.com/catena/api"
)

// response is a CommitResponse or a ReadResponse.
type response interface {
	proto.Message
	GetOutcome() api.Outcome
	GetMessage() string
}

// failures has the gRPC code of each outcome but applied, and its HTTP status under
// the short names. Too old shares neither with an outcome that means "nothing happened".
var failures = map[api.Outcome]struct {
	code   connect.Code
	status int
}{
	api.Outcome_REFUSED:   {connect.CodeFailedPrecondition, http.StatusUnprocessableEntity},
	api.Outcome_CONFLICT:  {connect.CodeAborted, http.StatusConflict},
	api.Outcome_INVALID:   {connect.CodeInvalidArgument, http.StatusBadRequest},
	api.Outcome_RETRYABLE: {connect.CodeUnavailable, http.StatusServiceUnavailable},
	api.Outcome_UNKNOWN:   {connect.CodeUnknown, http.StatusInternalServerError},
	api.Outcome_TOO_OLD:   {connect.CodeOutOfRange, http.StatusGone},
}

// finerStatuses are those of invalid requests that have their own.
var finerStatuses = map[connect.Code]int{connect.CodePermissionDenied: http.StatusForbidden, connect.CodeResourceExhausted: http.StatusTooManyRequests}

// conclude returns an applied response as it is, and any other as the detail of an error.
func conclude[R response](r R) (none R, _ error) {
	if r.GetOutcome() == api.Outcome_APPLIED {
		return r, nil
	}
	detail, err := connect.NewErrorDetail(r)
	if err != nil {
		return none, err
	}
	failure := connect.NewError(failures[r.GetOutcome()].code, errors.New(r.GetMessage()))
	failure.AddDetail(detail)
	return none, failure
}

// plainFailures puts the outcome at the top of an error's body, where it is in a
// success. Connect would leave it in base64, for a generated client to unpack.
func plainFailures(procedure string, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		held := &heldFailure{ResponseWriter: w}
		if next.ServeHTTP(held, r); held.status == 0 {
			return
		}
		// Failing to ask must not read as "the write did not happen".
		c, mayWrite := claimOf(r.Context()), procedure == api.CatenaCommitProcedure || procedure == api.CatenaBatchProcedure
		inDoubt := c.called || procedure == api.CatenaResolveProcedure || c.proxied && mayWrite
		status, body, err := unpack(held.body.Bytes(), inDoubt)
		if err != nil {
			// Connect refuses a content type that it does not know with no body.
			status, body = held.status, held.body.Bytes()
		}
		w.WriteHeader(status)
		_, _ = w.Write(body) // the caller may have gone
	})
}

// unpack turns a Connect error into the status and the body for a short name.
func unpack(document []byte, inDoubt bool) (int, []byte, error) {
	var failure struct {
		Code    connect.Code
		Message string
		Details []struct{ Type, Value string }
	}
	if err := json.Unmarshal(document, &failure); err != nil {
		return 0, nil, err
	}
	if len(failure.Details) == 0 {
		outcome := outcomeOfBare(failure.Code, inDoubt)
		body, err := json.Marshal(map[string]string{"code": failure.Code.String(), "message": failure.Message, "outcome": outcome.String()})
		return cmp.Or(finerStatuses[failure.Code], failures[outcome].status), append(body, '\n'), err
	}
	value, err := base64.RawStdEncoding.DecodeString(failure.Details[0].Value)
	if err != nil {
		return 0, nil, err
	}
	detail, err := (&anypb.Any{TypeUrl: failure.Details[0].Type, Value: value}).UnmarshalNew()
	if err != nil {
		return 0, nil, err
	}
	body, err := Marshal(detail)
	return failures[detail.(response).GetOutcome()].status, body, err
}

// outcomeOfBare is the outcome of an error that this node made with no response in it.
func outcomeOfBare(code connect.Code, inDoubt bool) api.Outcome {
	switch code {
	case connect.CodeInvalidArgument, connect.CodeResourceExhausted, connect.CodePermissionDenied,
		connect.CodeFailedPrecondition, connect.CodeUnimplemented:
		return api.Outcome_INVALID
	}
	if inDoubt {
		return api.Outcome_UNKNOWN
	}
	return api.Outcome_RETRYABLE
}

// heldFailure passes a success on, and keeps a failure back.
type heldFailure struct {
	http.ResponseWriter
	// status is zero unless the call has failed.
	status int
	body   bytes.Buffer
}

func (h *heldFailure) Unwrap() http.ResponseWriter { return h.ResponseWriter }

func (h *heldFailure) WriteHeader(status int) {
	if status < http.StatusBadRequest {
		h.ResponseWriter.WriteHeader(status)
	} else {
		h.status = status
	}
}

func (h *heldFailure) Write(p []byte) (int, error) {
	if h.status != 0 {
		return h.body.Write(p)
	}
	return h.ResponseWriter.Write(p)
}
