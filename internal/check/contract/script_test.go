package contract

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"reflect"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"example.com/catena"
	"example.com/catena/api"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/gateway"
)

// A step is a call, its request without the partition, and fields that its reply must have.
// A commit with no ID gets a new one. A field that must be absent is null.
type step struct{ call, request, reply string }

const ok = `{"outcome":"APPLIED"}`

func ops(list, reply string) step { return step{"commit", `{"ops":[` + list + `]}`, reply} }

func refused(list, reason string, op int) step {
	return ops(list, fmt.Sprintf(`{"outcome":"REFUSED","reason":%q,"op":%d}`, reason, op))
}

func holds(items string) step {
	return step{"read", `{"scan":[{}]}`, `{"pages":[{"items":` + items + `,"next":null}]}`}
}

func badRequest(call, request string) step {
	return step{call, request, `{"outcome":"INVALID","reason":"BAD_REQUEST"}`}
}

var seed = ops(`{"key":"b","put":"text"},{"key":"n","set_counter":5}`, ok)

func scripts() map[string][]step {
	x := func(n int) string { return strings.Repeat("x", n) }
	large := func(key string) string { return `{"key":"` + key + `","put":"` + x(catena.MaxValueSize) + `"}` }
	adds := strings.Repeat(`{"key":"n","add":1},`, catena.MaxOperations-1) + `{"key":"n","add":1}`
	order := `{"id":"o","ops":[{"key":"n","spend":8}]}`
	got := `{"counters":["6"],"items":[{"key":null,"value":"text"},{"missing":true},{"value":"text"},{"counter":"6"}]}`
	expiring := `{"expiring_id":"` + idAt(0) + `"`
	return map[string][]step{
		"several partitions": spanScript(),
		"changes": {
			ops(`{"key":"a/1","put":"x"},{"key":"a/2","add":2},{"key":"a0","put":""},{"key":"c","set_counter":-3},{"key":"c","add":1}`,
				`{"outcome":"APPLIED","counters":["2","-3","-2"],"replay":null}`),
			ops(`{"key":"c","move_to":"d"},{"key":"a/1","move_to":"e"},{"delete_prefix":"a/"},{"key":"a/3","add":1},{"key":"z","delete":true}`, ok),
			holds(`[{"key":"a/3","counter":"1"},{"key":"a0","value":""},{"key":"d","counter":"-2"},{"key":"e","value":"x"}]`),
			ops(`{"key":"d","put":"now bytes"},{"key":"e","delete":true}`, ok),
			{"read", `{"get":["d","e"]}`, `{"items":[{"value":"now bytes"},{"key":"e","missing":true,"version":"0"}]}`},
			ops(`{"clear_partition":true}`, ok),
			holds(`null`),
		},
		"refusals": {
			seed,
			refused(`{"key":"new","put":"x"},{"delete_prefix":"b"},{"key":"n","add":-6,"floor":0}`, "BELOW_FLOOR", 2),
			refused(`{"key":"n","add":1,"ceiling":5}`, "ABOVE_CEILING", 0),
			refused(`{"key":"n","add":"9223372036854775807"}`, "COUNTER_OVERFLOW", 0),
			refused(`{"key":"b","add":1}`, "WRONG_KIND", 0),
			refused(`{"key":"none","move_to":"new"}`, "MISSING", 0),
			refused(`{"key":"b","move_to":"n"}`, "EXISTS", 0),
			holds(`[{"key":"b","value":"text"},{"key":"n","counter":"5"}]`),
			ops(`{"key":"n","add":-5,"floor":0,"ceiling":0},{"key":"n","add":"-9223372036854775808"}`, `{"counters":["0","-9223372036854775808"]}`),
		},
		"spending": {
			seed,
			badRequest("commit", `{"id":"o","ops":[{"key":"n","spend":-1000},{"key":"seller","add":-1000}]}`),
			badRequest("commit", `{"id":"o","ops":[{"key":"n","spend":"-9223372036854775808"}]}`),
			badRequest("commit", `{"id":"o","ops":[{"key":"n"}]}`),
			badRequest("commit", `{"id":"o","ops":[{"key":"n","spend":9,"floor":-9}]}`),
			refused(`{"key":"n","spend":6}`, "BELOW_FLOOR", 0),
			refused(`{"key":"none","spend":1}`, "BELOW_FLOOR", 0),
			refused(`{"key":"b","spend":1}`, "WRONG_KIND", 0),
			{"commit", `{"id":"o","ops":[{"key":"n","add":-5,"floor":0}]}`, `{"counters":["0"],"replay":null}`},
			{"commit", `{"id":"o","ops":[{"key":"n","spend":5}]}`, `{"counters":["0"],"replay":true}`},
			ops(`{"key":"n","spend":0}`, `{"counters":["0"]}`),
		},
		"unset values": {
			seed,
			badRequest("commit", `{"id":"o"}`),
			badRequest("commit", `{"id":"o","ops":[],"guards":[],"update":true}`),
			badRequest("commit", `{"id":"o","ops":[{"delete_prefix":""}]}`),
			badRequest("commit", `{"id":"o","ops":[{"delete_prefix_bytes":""}],"update":true}`),
			badRequest("commit", `{"id":"o","ops":[{"clear_partition":true},{"key":"n","add":1},{"delete_prefix":""}]}`),
			badRequest("commit", `{"id":"o","ops":[{"clear_partition":false}]}`),
			badRequest("commit", `{"id":"o","ops":[{"key":"b","clear_partition":true}]}`),
			holds(`[{"key":"b","value":"text"},{"key":"n","counter":"5"}]`),
			{"commit", `{"id":"o","guards":[{"key":"b","exists":true}]}`, `{"outcome":"APPLIED","replay":null}`},
		},
		"conditions": {
			seed,
			ops(`{"key":"b","exists":true},{"key":"z","exists":false},{"key":"z","version_is":0},{"key":"b","value_is":"text"},
				{"key":"n","at_least":5},{"key":"n","at_most":5},{"key":"z","at_most":0},{"key":"n","add":1},{"key":"n","at_least":6}`, ok),
			refused(`{"key":"z","exists":true}`, "MISSING", 0),
			refused(`{"key":"b","exists":false}`, "EXISTS", 0),
			refused(`{"key":"b","version_is":0}`, "VERSION_DIFFERS", 0),
			refused(`{"key":"b","value_is":"other"}`, "VALUE_DIFFERS", 0),
			refused(`{"key":"z","value_is":""}`, "MISSING", 0),
			refused(`{"key":"n","value_is":"6"}`, "WRONG_KIND", 0),
			refused(`{"key":"n","at_least":7}`, "BELOW_FLOOR", 0),
			refused(`{"key":"n","at_most":5}`, "ABOVE_CEILING", 0),
			refused(`{"key":"b","at_least":0}`, "WRONG_KIND", 0),
			refused(`{"range_is":{"digest":"AAAAAAAAAAAAAAAAAAAAAQ=="}}`, "RANGE_CHANGED", 0),
		},
		"IDs": {
			seed,
			{"commit", order, `{"outcome":"REFUSED","replay":null}`},
			{"commit", expiring + `,"ops":[{"key":"n","add":10}]}`, `{"counters":["15"],"replay":null}`},
			{"commit", expiring + `,"ops":[{"key":"n","add":10}]}`, `{"counters":["15"],"replay":true}`},
			{"commit", expiring + `,"ops":[{"key":"n","add":11}]}`, `{"outcome":"INVALID","reason":"ID_REUSED"}`},
			{"resolve", expiring + `}`, `{"outcome":"APPLIED","counters":["15"],"replay":true}`},
			{"resolve", strings.Replace(expiring, "expiring_id", "id", 1) + `,"peek":true}`, `{"outcome":"UNKNOWN","reason":"NO_OUTCOME"}`},
			{"commit", order, `{"outcome":"REFUSED","reason":"BELOW_FLOOR","op":0,"replay":true}`},
			{"commit", `{"id":"o"}`, `{"outcome":"INVALID","reason":"ID_REUSED"}`},
			{"resolve", `{"id":"o"}`, `{"outcome":"REFUSED","reason":"BELOW_FLOOR"}`},
			{"resolve", `{"id":"late"}`, `{"outcome":"REFUSED","reason":"CANCELLED","op":null}`},
			{"commit", `{"id":"late","ops":[{"key":"n","add":1}]}`, `{"outcome":"REFUSED","reason":"CANCELLED"}`},
			{"commit", `{"expiring_id":"` + idAt(-3*time.Hour) + `","ops":[{"key":"n","add":1}]}`, `{"outcome":"TOO_OLD"}`},
			{"resolve", `{"expiring_id":"` + idAt(-3*time.Hour) + `"}`, `{"outcome":"TOO_OLD"}`},
			{"commit", `{"expiring_id":"` + idAt(48*time.Hour) + `","ops":[{"key":"n","add":1}]}`, `{"outcome":"INVALID","reason":"CLOCK_AHEAD"}`},
			{"read", `{"get":["n"]}`, `{"items":[{"counter":"15"}]}`},
		},
		"gets in a commit": {
			seed,
			{"commit", `{"id":"o","ops":[{"key":"b","get":true},{"key":"b","move_to":"c"},{"key":"b","get":true},{"key":"c","get":true},{"key":"n","add":1},{"key":"n","get":true}]}`, got},
			ops(`{"clear_partition":true}`, ok),
			{"resolve", `{"id":"o"}`, got},
			ops(`{"key":"k","put":"\u0001"},{"key":"k","get":true}`, `{"items":[{"value_bytes":"AQ=="}]}`),
			badRequest("commit", `{"id":"free","ops":[{"key":"k","put":"`+x(4097)+`"},{"key":"k","get":true}]}`),
			badRequest("commit", `{"id":"free","guards":[{"key":"k","get":true}]}`),
			badRequest("commit", `{"id":"free","ops":[{"key":"k","get":false}]}`),
			{"commit", `{"id":"free","ops":[{"key":"k","put":"` + x(4000) + `"},{"key":"k","get":true}]}`, `{"items":[{"value":"` + x(4000) + `"}]}`},
		},
		"expiry": expiryScript(),
		"peeks": {
			{"resolve", `{"id":"o","peek":true}`, `{"outcome":"UNKNOWN","reason":"NO_OUTCOME"}`},
			{"commit", `{"id":"o","ops":[{"key":"n","add":1}]}`, `{"counters":["1"],"replay":null}`},
			{"resolve", `{"id":"o","peek":true}`, `{"counters":["1"],"replay":true}`},
		},
		"update loop": {
			seed,
			{"read", `{"get":["b"],"guards":[{"key":"b","exists":true},{"key":"n","version_is":0}]}`, `{"outcome":"CONFLICT","op":1,"items":null}`},
			{"commit", `{"id":"u","update":true,"guards":[{"key":"n","at_most":4}],"ops":[{"key":"n","add":1}]}`, `{"outcome":"CONFLICT","op":0}`},
			{"commit", `{"id":"u","update":true,"guards":[{"key":"n","at_most":5}],"ops":[{"key":"n","add":2}]}`, `{"counters":["7"]}`},
			{"commit", `{"id":"u","update":true,"guards":[{"key":"n","at_most":0}],"ops":[{"key":"n","add":3}]}`, `{"counters":["7"],"replay":true}`},
			{"commit", `{"id":"u","ops":[{"key":"n","add":2}]}`, `{"reason":"ID_REUSED"}`},
		},
		"scans": {
			ops(`{"key":"a/1","add":1},{"key":"a/2","add":2},{"key":"a/3","add":3},{"key":"b","add":4}`, ok),
			{"read", `{"scan":[{"prefix":"a/","limit":2},{"prefix":"a/","start":"a/2\u0000"},{"start":"a/2","end":"b"},{"prefix":"a/","start":"c"},{"prefix":"a/","limit":3}]}`,
				`{"pages":[{"items":[{"key":"a/1"},{"key":"a/2"}],"next":"a/2\u0000"},{"items":[{"key":"a/3"}],"next":null},
				{"items":[{"key":"a/2"},{"key":"a/3"}]},{"items":null},{"next":null}]}`},
		},
		"reverse scans and counts": {
			ops(`{"key":"a/1","add":1},{"key":"a/2","add":2},{"key":"a/3","add":3},{"key":"b","add":4}`, ok),
			{"read", `{"scan":[{"prefix":"a/","reverse":true,"limit":2},{"prefix":"a/","reverse":true,"end":"a/2"}]}`,
				`{"pages":[{"items":[{"key":"a/3"},{"key":"a/2"}],"count":null,"next":"a/2","guard":{"range_is":{"start":"a/2","end":"a0"}}},{"items":[{"key":"a/1"}],"next":null}]}`},
			{"read", `{"scan":[{"count":true},{"count":true,"limit":2},{"count":true,"prefix":"c"}]}`,
				`{"pages":[{"items":null,"count":"4","next":null},{"count":"2","next":"a/2\u0000"},{"count":"0"}]}`},
			badRequest("read", `{"scan":[{"count":true,"reverse":true}]}`),
		},
		"binary data": {
			ops(`{"key_bytes":"/wA=","put_bytes":"gA=="},{"key_bytes":"/wA=","value_is_bytes":"gA=="},{"key_bytes":"/wA=","move_to_bytes":"/wE="},{"key":"é","put":"<☃>"}`, ok),
			holds(`[{"key":"é","value":"<☃>"},{"key_bytes":"/wE=","value_bytes":"gA=="}]`),
			ops(`{"delete_prefix_bytes":"/w=="}`, ok),
			{"read", `{"get":["é"],"get_bytes":["/wE="],"binary":true}`, `{"items":[{"key_bytes":"w6k=","value_bytes":"POKYgz4="},{"missing":true}]}`},
		},
		"limits": {
			{"commit", `{"id":"` + x(catena.MaxIDSize) + `","ops":[{"key":"` + x(catena.MaxKeySize) + `","put":"v"},` + large("a") + `]}`, ok},
			ops(large("b"), ok),
			ops(adds, ok),
			{"read", `{"get":["n","a"]}`, `{"items":[{"counter":"1000"},{"value":"` + x(catena.MaxValueSize) + `"}]}`},
			{"read", `{"scan":[{}],"paged":true}`, `{"pages":[{"items":[{"key":"a"}],"next":"a\u0000"}]}`},
			{"read", `{"scan":[{"limit":1}]}`, `{"pages":[{"items":[{"key":"a"}],"next":"a\u0000"}]}`},
			badRequest("read", `{"scan":[{}]}`),
			badRequest("read", `{"scan":[{"limit":2}]}`),
			badRequest("read", `{"get":["a"],"scan":[{"prefix":"b","reverse":true}]}`),
			badRequest("read", `{"get":["a","b"]}`),
			badRequest("read", `{"get":["`+x(catena.MaxKeySize+1)+`"]}`),
			badRequest("commit", `{"id":"`+x(catena.MaxIDSize+1)+`"}`),
			badRequest("commit", `{"ops":[{"key":"k","put":"`+x(catena.MaxValueSize+1)+`"}]}`),
			badRequest("commit", `{"ops":[`+adds+`,{"key":"n","add":1}]}`),
			badRequest("commit", `{"ops":[`+large("c")+`,`+large("d")+`]}`),
		},
	}
}

type caller func(ctx context.Context, call string, request []byte) (reply []byte, err error)

// doors has each way to make a call at a node.
func doors(address string) map[string]caller {
	at := func(via func(context.Context, string, string, []byte) ([]byte, error)) caller {
		return func(ctx context.Context, call string, request []byte) ([]byte, error) {
			return via(ctx, address, call, request)
		}
	}
	return map[string]caller{"JSON": at(viaJSON), "gRPC": viaGRPC(address), "JSON batch": at(viaJSONBatch), "stream": viaStream(address)}
}

// document returns the step's whole request.
func (s step) document(partition string) []byte {
	fields := fmt.Sprintf(`{"partition":%q,`, partition)
	if s.call == "commit" && !strings.Contains(s.request, `id":`) {
		fields += fmt.Sprintf(`"expiring_id":"%v",`, catena.NewExpiringID())
	}
	return []byte(fields + strings.NewReplacer(`"@"`, `"`+partition+`"`, `"@`, `"`+partition+"@").Replace(s.request[1:]))
}

func TestScripts(t *testing.T) {
	all := doors(address)
	all["command"] = viaCommand
	if relay := startTypeScript(t); relay != nil {
		all["TypeScript"] = relay
	}
	for door, call := range all {
		for name, steps := range scripts() {
			if door == "TypeScript" && name == "binary data" {
				continue // the relay speaks only text
			}
			t.Run(door+"/"+name, func(t *testing.T) {
				t.Parallel()
				ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
				defer cancel()
				if err := follow(ctx, t, shared, call, steps, &sharedCalls); err != nil {
					t.Fatal(err)
				}
			})
		}
	}
}

// follow takes a script through a new partition. It repeats a call only if a chain has changed, or the gateway has rightly
// turned it away. It lets the answer be a replay only after such a change, or after an attempt that ended as unknown.
func follow(ctx context.Context, t *testing.T, c *testcluster.Cluster, via caller, steps []step, calls *waits) error {
	before, err := epochsOf(ctx, c)
	if err != nil {
		return err
	}
	partition := newPartition()
	for i, s := range steps {
		for request, want := s.document(partition), s.reply; ; {
			reply, turnedAway, err := calls.attempt(ctx, via, s.call, request)
			matches := func() bool { return err == nil && contains(parse(t, reply), parse(t, []byte(want))) }
			if matches() {
				break
			}
			changed, outcome := !before.lasted(ctx), outcomeIn(reply)
			if changed || turnedAway && outcome == "UNKNOWN" {
				want = strings.ReplaceAll(want, `,"replay":null`, "")
			}
			if matches() {
				break
			}
			if again := turnedAway || changed && err == nil && (outcome == "UNKNOWN" || outcome == "RETRYABLE"); !again {
				return errors.Join(fmt.Errorf("step %d: %.300s\ngot  %.600s\nwant %.300s", i, s.request, reply, want), err)
			}
		}
	}
	return nil
}

func TestAPagesGuardRevalidatesIt(t *testing.T) {
	p := newPartition()
	commit(t, catena.NewTxn(p).Add("a", 1).Add("c", 1).Add("e", 1))
	call := func(request string) (reply struct {
		Outcome string
		Pages   []struct{ Guard json.RawMessage }
	}) {
		body, err := viaJSON(t.Context(), address, "read", fmt.Appendf(nil, `{"partition":%q,%s}`, p, request))
		if err != nil || json.Unmarshal(body, &reply) != nil {
			t.Fatalf("got %s, %v", body, err)
		}
		return reply
	}
	guards := `"guards":[` + string(call(`"scan":[{"limit":2}]`).Pages[0].Guard) + `]`
	for _, change := range [][2]string{{"d", "APPLIED"}, {"b", "CONFLICT"}} {
		if commit(t, catena.NewTxn(p).Add(change[0], 1)); call(guards).Outcome != change[1] {
			t.Errorf("a new key %q did not give %s", change[0], change[1])
		}
	}
}

func viaJSON(ctx context.Context, address, call string, request []byte) ([]byte, error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+address+"/v1/"+call, bytes.NewReader(request))
	if err != nil {
		return nil, err
	}
	req.Header.Set("Content-Type", "application/json")
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	reply, err := io.ReadAll(resp.Body)
	if err != nil {
		return nil, err
	}
	if want := signs[outcomeIn(reply)].status; resp.StatusCode != want {
		return reply, fmt.Errorf("the status is %d, not %d", resp.StatusCode, want)
	}
	return reply, nil
}

// signs has the HTTP status and the gRPC code of each outcome.
var signs = map[string]struct {
	status int
	code   connect.Code
}{
	"APPLIED": {200, 0}, "REFUSED": {422, connect.CodeFailedPrecondition}, "CONFLICT": {409, connect.CodeAborted},
	"INVALID": {400, connect.CodeInvalidArgument}, "TOO_OLD": {410, connect.CodeOutOfRange},
	"RETRYABLE": {503, connect.CodeUnavailable}, "UNKNOWN": {500, connect.CodeUnknown},
}

func outcomeIn(reply []byte) string {
	var fields struct{ Outcome string }
	_ = json.Unmarshal(reply, &fields) // no outcome fits no status
	return fields.Outcome
}

func newStub(address string) api.CatenaClient {
	h2 := &http.Transport{Protocols: new(http.Protocols)}
	h2.Protocols.SetUnencryptedHTTP2(true)
	return api.NewCatenaClient(&http.Client{Transport: h2}, "http://"+address, connect.WithGRPC())
}

func viaGRPC(address string) caller {
	stub := newStub(address)
	return func(ctx context.Context, call string, request []byte) ([]byte, error) {
		switch call {
		case "commit":
			return invoke(ctx, stub.Commit, new(api.CommitRequest), request)
		case "resolve":
			return invoke(ctx, stub.Resolve, new(api.ResolveRequest), request)
		default:
			return invoke(ctx, stub.Read, new(api.ReadRequest), request)
		}
	}
}

type response interface {
	*api.CommitResponse | *api.ReadResponse
	proto.Message
}

func invoke[Q proto.Message, R response](ctx context.Context, rpc func(context.Context, Q) (R, error), req Q, document []byte) ([]byte, error) {
	if err := gateway.Unmarshal(document, req); err != nil {
		return nil, err
	}
	resp, err := rpc(ctx, req)
	var code connect.Code
	if err != nil {
		if resp, code = api.Failure[R](err), connect.CodeOf(err); resp == nil {
			return nil, err
		}
	}
	reply, err := gateway.Marshal(resp)
	if want := signs[outcomeIn(reply)].code; err == nil && code != want {
		err = fmt.Errorf("the code is %v, not %v", code, want)
	}
	return reply, err
}

func parse(t *testing.T, document []byte) (v any) {
	t.Helper()
	if err := json.Unmarshal(document, &v); err != nil {
		t.Fatalf("%v in %.300s", err, document)
	}
	return v
}

// contains reports whether got equals want, apart from fields that want does not name.
func contains(got, want any) bool {
	switch want := want.(type) {
	case map[string]any:
		fields, ok := got.(map[string]any)
		for name := range want {
			ok = ok && contains(fields[name], want[name])
		}
		return ok
	case []any:
		list, ok := got.([]any)
		ok = ok && len(list) == len(want)
		for i := range want {
			ok = ok && contains(list[i], want[i])
		}
		return ok
	default:
		return reflect.DeepEqual(got, want)
	}
}
