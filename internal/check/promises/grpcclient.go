package promises

import (
	"context"
	"encoding/json"
	"fmt"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"example.com/catena/api"
)

// A grpcRoute sends calls to one node as gRPC. The schema's fields are those of the JSON
// interface, so messages are built and read by way of their JSON form.
type grpcRoute struct {
	client  api.CatenaClient
	address string
}

func (g grpcRoute) name() string { return "grpc://" + g.address }

func (g grpcRoute) send(ctx context.Context, c *call) {
	switch c.Kind {
	case commitCall:
		exchange(ctx, c, new(api.CommitRequest), g.client.Commit)
	case resolveCall:
		exchange(ctx, c, new(api.ResolveRequest), g.client.Resolve)
	case readCall:
		exchange(ctx, c, new(api.ReadRequest), g.client.Read)
	}
}

func exchange[In, Out proto.Message](ctx context.Context, c *call, request In, method func(context.Context, In) (Out, error)) {
	if !encode(c, requestOf(c), request) {
		return
	}
	success, err := method(ctx, request)
	response, code := proto.Message(success), connect.Code(0)
	if err != nil {
		response, code = detailOf(err), connect.CodeOf(err)
	}
	if response == nil {
		c.Reply = reply{Outcome: unknown, Op: -1, Message: err.Error()}
		if code == connect.CodeInvalidArgument && connect.IsWireError(err) {
			c.Reply.Outcome = invalid
		}
		return
	}
	recordMessage(c, response, func(outcome string) bool { return code == codeOf[outcome] })
}

// encode fills in a message from its JSON form, or else ends c.
func encode(c *call, fields object, message proto.Message) bool {
	err := protojson.Unmarshal([]byte(show(fields)), message)
	if err != nil {
		c.Reply = reply{Outcome: "NOT_IN_SCHEMA", Op: -1, Message: err.Error()}
	}
	return err == nil
}

// recordMessage takes a response as c's reply, if the way in which it came fits its outcome.
func recordMessage(c *call, response proto.Message, fits func(outcome string) bool) {
	var answer jsonReply
	text, err := protojson.MarshalOptions{UseProtoNames: true}.Marshal(response)
	if err != nil || json.Unmarshal(text, &answer) != nil {
		c.Reply = reply{Outcome: "UNREADABLE", Op: -1, Message: fmt.Sprint(response)}
		return
	}
	if !fits(answer.Outcome) {
		c.Reply = reply{Outcome: "WRONG_STATUS", Op: -1, Message: fmt.Sprint(response)}
		return
	}
	answer.record(c)
}

// codeOf has the documented gRPC code of each outcome but applied, whose code is zero.
var codeOf = map[string]connect.Code{
	refused: connect.CodeFailedPrecondition, conflict: connect.CodeAborted, invalid: connect.CodeInvalidArgument,
	retryable: connect.CodeUnavailable, unknown: connect.CodeUnknown, tooOld: connect.CodeOutOfRange,
}

// detailOf returns the response in an error, or nil.
func detailOf(err error) proto.Message {
	if response := api.Failure[*api.CommitResponse](err); response != nil {
		return response
	}
	if response := api.Failure[*api.ReadResponse](err); response != nil {
		return response
	}
	return nil
}
