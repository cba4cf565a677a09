package promises

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"net/http"
	"strconv"
	"time"
)

// A jsonRoute sends calls to one node as JSON over HTTP.
type jsonRoute struct {
	client *http.Client
	url    func(path string) string
}

type object = map[string]any

type jsonItem struct {
	Key     string
	Value   *string
	Counter *int64 `json:",string"`
	Version uint64 `json:",string"`

	Deadline int64 `json:"expires_at_ms,string"`
}

type jsonReply struct {
	Outcome, Reason, Message string
	// Code is set if the node turned the request away before it ran.
	Code string

	Op       *int
	Version  uint64 `json:",string"`
	Counters []json.Number
	Replay   bool
	Items    []jsonItem
	Pages    []struct {
		Items []jsonItem
		Count int `json:",string"`
		Next  string
		Guard struct {
			RangeIs struct{ Digest []byte } `json:"range_is"`
		}
	}
}

// statusOf has the documented HTTP status of each outcome.
var statusOf = map[string]int{
	applied: http.StatusOK, refused: http.StatusUnprocessableEntity, conflict: http.StatusConflict, invalid: http.StatusBadRequest,
	retryable: http.StatusServiceUnavailable, unknown: http.StatusInternalServerError, tooOld: http.StatusGone,
}

func (j jsonRoute) name() string { return j.url("") }

func (j jsonRoute) send(ctx context.Context, c *call) {
	status, text, err := j.post(ctx, "/v1/"+c.Kind, []byte(show(requestOf(c))))
	var answer jsonReply
	switch unreadable := json.Unmarshal(text, &answer); {
	case err != nil, answer.Outcome == "" && status != http.StatusOK && status != http.StatusBadRequest:
		c.Reply = reply{Outcome: unknown, Op: -1, Message: fmt.Sprint(status, err, string(text))}
	case unreadable != nil:
		c.Reply = reply{Outcome: "UNREADABLE", Op: -1, Message: string(text)}
	case answer.Code != "" && status == http.StatusBadRequest:
		c.Reply = reply{Outcome: invalid, Op: -1, Message: string(text)}
	case answer.Code != "" && status != http.StatusOK:
		c.Reply = reply{Outcome: answer.Outcome, Op: -1, Message: string(text)}
	case answer.Code != "", status != statusOf[answer.Outcome]:
		c.Reply = reply{Outcome: "WRONG_STATUS", Op: -1, Message: fmt.Sprint(status, " ", string(text))}
	default:
		answer.record(c)
	}
}

func (j jsonRoute) post(ctx context.Context, path string, payload []byte) (status int, text []byte, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, j.url(path), bytes.NewReader(payload))
	if err != nil {
		return 0, nil, err
	}
	request.Header.Set("Content-Type", "application/json")
	if deadline, has := ctx.Deadline(); has {
		// The node gives up first, so that its own verdict usually arrives.
		request.Header.Set("Connect-Timeout-Ms", fmt.Sprint(1+max(0, time.Until(deadline).Milliseconds()*3/4)))
	}
	response, err := j.client.Do(request)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	text, err = io.ReadAll(response.Body)
	return response.StatusCode, text, err
}

func (r *jsonReply) record(c *call) {
	c.Reply = reply{Outcome: r.Outcome, Reason: r.Reason, Op: -1, Version: r.Version, Replay: r.Replay, Message: r.Message}
	if r.Op != nil {
		c.Reply.Op = *r.Op
	}
	for _, number := range r.Counters {
		n, _ := number.Int64() // the checker notices a wrong number
		c.Reply.Counters = append(c.Reply.Counters, n)
	}
	var pages []look
	for _, page := range r.Pages {
		pages = append(pages, look{Items: fromJSON(page.Items), Count: page.Count, Next: page.Next, Digest: page.Guard.RangeIs.Digest})
	}
	if c.Versioned = c.Kind == readCall; !c.Versioned {
		c.Reply.Got = fromJSON(r.Items)
	}
	c.fill(fromJSON(r.Items), pages)
}

func fromJSON(found []jsonItem) []item {
	var items []item
	for _, f := range found {
		it := item{Key: f.Key, Version: f.Version, Deadline: f.Deadline}
		if f.Value != nil {
			it.Kind, it.Value = bytesKind, labelOf([]byte(*f.Value))
		} else if f.Counter != nil {
			it.Kind, it.Counter = counterKind, *f.Counter
		}
		items = append(items, it)
	}
	return items
}

func requestOf(c *call) object {
	request := object{"partition": c.Partition}
	if c.Expiring {
		request["expiring_id"] = c.ID
	} else if c.Kind != readCall {
		request["id"] = c.sentID()
	}
	if c.Keep > 0 {
		request["keep_id_ms"] = c.Keep.Milliseconds()
	}
	if c.Began != 0 {
		request["began_at_ms"] = c.Began
	}
	if c.Peek {
		request["peek"] = true
	}
	switch c.Kind {
	case commitCall:
		request["guards"], request["ops"], request["update"] = toJSON(c.Bodies[0].Guards), toJSON(c.Bodies[0].Ops), c.AsRun
	case readCall:
		gets, places, scans := []string{}, []object{}, []object{}
		for _, l := range c.Looks {
			if l.Key != "" && l.Partition != "" {
				places = append(places, object{"partition": l.Partition, "key": l.Key})
			} else if l.Key != "" {
				gets = append(gets, l.Key)
			} else {
				scans = append(scans, with(object{"start": l.Start, "end": l.End, "limit": l.Limit}, "partition", l.Partition))
			}
			if l.Counts {
				scans[len(scans)-1]["count"] = true
			}
			if l.Reverse {
				scans[len(scans)-1]["reverse"] = true
			}
		}
		request["guards"], request["get"], request["scan"] = toJSON(c.Guards), gets, scans
		if len(places) > 0 {
			request["get_in"] = places
		}
	}
	return request
}

// with adds a field unless its text is empty.
func with(fields object, name, text string) object {
	if text != "" {
		fields[name] = text
	}
	return fields
}

func toJSON(ops []op) []object {
	objects := []object{}
	for _, o := range ops {
		fields := object{"key": o.Key}
		switch o.Kind {
		case "put", "value_is":
			fields[o.Kind] = string(expand(o.Value))
		case "ttl_ms":
			fields["put"], fields[o.Kind] = string(expand(o.Value)), o.N
		case "set_counter", "renew_ms", "expire_at_ms", "spend", "credit", "at_least", "at_most":
			fields[o.Kind] = strconv.FormatInt(o.N, 10)
		case "add":
			fields["add"] = strconv.FormatInt(o.N, 10)
			if o.Floor != math.MinInt64 {
				fields["floor"], fields["ceiling"] = o.Floor, o.Ceiling
			}
		case "delete", "exists", "get", "persist":
			fields[o.Kind] = true
		case "absent":
			fields["exists"] = false
		case "move_to":
			fields[o.Kind] = o.To
		case "version_is":
			fields[o.Kind] = strconv.FormatUint(o.Version, 10)
		case "delete_prefix":
			if fields = (object{o.Kind: o.Key}); o.Key == "" {
				fields = object{"clear_partition": true}
			}
		case "range_is":
			start, end := o.Page.covered()
			fields = object{o.Kind: object{"start": start, "end": end, "digest": o.Page.Digest}}
		}
		objects = append(objects, with(with(fields, "partition", o.Partition), "to_partition", o.ToPartition))
	}
	return objects
}
