package gateway

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"unicode/utf8"

	"example.com/catena"
	"example.com/catena/api"
	"example.com/catena/internal/base/protocol/wire"
)

// CommitResponse converts what the client's Commit or Resolve returned. The
// schema's outcomes and reasons have the client's numbers.
func CommitResponse(r catena.Result, err error) *api.CommitResponse {
	if err == nil {
		return &api.CommitResponse{
			Outcome: api.Outcome_APPLIED, Replay: r.Replay, Version: uint64(r.Version), Counters: slices.Clone(r.Counters), Items: gotItems(r.Values),
		}
	}
	resp := &api.CommitResponse{Outcome: api.Outcome_UNKNOWN, Message: messageOf(err)}
	if e, ok := errors.AsType[*catena.Error](err); ok {
		resp.Outcome, resp.Reason, resp.Replay = api.Outcome(e.Outcome), api.Reason(e.Reason), e.Replay
		if errors.Is(e, errGaveWay) {
			resp.Reason = api.Reason_OVERLOADED
		}
		if e.Op >= 0 {
			resp.Op = new(uint32(e.Op))
		}
		if !e.BeginAt.IsZero() {
			resp.BeginAtMs = new(e.BeginAt.UnixMilli())
		}
	}
	return resp
}

// gotItems converts the results of a commit's gets. Text that JSON would more than double goes as bytes, so that gotSize holds.
func gotItems(values []catena.Value) (items []*api.Item) {
	for _, v := range values {
		item := form{binary: jsonLength(string(v.Bytes)) > 2*len(v.Bytes)}.item("", v)
		item.Subject = nil
		items = append(items, item)
	}
	return items
}

// gotSize bounds the bytes that the results of so many gets add to a commit's response.
func gotSize(gets int) int { return gets*(itemOverhead+deadlineOverhead) + min(gets, 1)*2*wire.MaxGot }

// maxMessage keeps a failure within the 8 KiB of trailers that gRPC libraries accept.
// The message is in them three times, escaped or in base64.
const maxMessage = 1000

// messageOf cuts the middle out of a long message, which is where it quotes a key.
func messageOf(err error) string {
	text := strings.ToValidUTF8(err.Error(), "\uFFFD")
	if len(text) > maxMessage {
		text = strings.ToValidUTF8(text[:maxMessage/2]+"..."+text[len(text)-maxMessage/2:], "")
	}
	return text
}

func failedRead(err error) *api.ReadResponse {
	failed := CommitResponse(catena.Result{}, err)
	return &api.ReadResponse{Outcome: failed.Outcome, Reason: failed.Reason, Op: failed.Op, Message: failed.Message}
}

// formFor returns the form of the response to a read, and about its length. JSON
// spells a control character with six bytes, so text could take a reply far past maxBody.
func formFor(req *api.ReadRequest, keys []string, s catena.Snapshot, isJSON bool) (f form, size int) {
	if !isJSON {
		return form{binary: req.GetBinary()}, replySize(keys, s, func(s string) int { return len(s) })
	}
	if size = replySize(keys, s, jsonLength); size <= maxReply && !req.GetBinary() {
		return form{}, size
	}
	return form{binary: true}, replySize(keys, s, base64Length)
}

// snapshot copies all that it needs out of s.
func (f form) snapshot(keys []string, scans []*api.Scan, s catena.Snapshot) *api.ReadResponse {
	resp := &api.ReadResponse{Outcome: api.Outcome_APPLIED, Version: uint64(s.Version)}
	for i, key := range keys {
		resp.Items = append(resp.Items, f.item(key, s.Values[i]))
	}
	for i := range s.Pages {
		resp.Pages = append(resp.Pages, f.page(&s.Pages[i]))
		if resp.Pages[i].Guard.Partition = scans[i].Partition; scans[i].GetCount() {
			resp.Pages[i].Count = new(uint64(s.Pages[i].Count))
		}
	}
	return resp
}

// Item converts a key that a scan found, with text wherever it is UTF-8.
func Item(item catena.Item) *api.Item { return form{}.item(item.Key, item.Value) }

// form chooses between the two fields of each pair.
type form struct{ binary bool }

func (f form) isText(s string) bool { return !f.binary && utf8.ValidString(s) }

func (f form) item(key string, v catena.Value) *api.Item {
	item := &api.Item{Version: new(uint64(v.Version))}
	if !v.ExpiresAt.IsZero() {
		item.ExpiresAtMs = new(v.ExpiresAt.UnixMilli())
	}
	if f.isText(key) {
		item.Subject = &api.Item_Key{Key: key}
	} else {
		item.Subject = &api.Item_KeyBytes{KeyBytes: []byte(key)}
	}
	switch {
	case v.Kind == catena.Missing:
		item.Content = &api.Item_Missing{Missing: true}
	case v.Kind == catena.Counter:
		item.Content = &api.Item_Counter{Counter: v.Counter}
	case !f.binary && utf8.Valid(v.Bytes):
		item.Content = &api.Item_Value{Value: string(v.Bytes)}
	default:
		item.Content = &api.Item_ValueBytes{ValueBytes: bytes.Clone(v.Bytes)}
	}
	return item
}

func (f form) page(p *catena.Page) *api.Page {
	digest := &api.RangeDigest{Digest: bytes.Clone(p.Digest[:])}
	if f.isText(p.Covered.Start) {
		digest.From = &api.RangeDigest_Start{Start: p.Covered.Start}
	} else {
		digest.From = &api.RangeDigest_StartBytes{StartBytes: []byte(p.Covered.Start)}
	}
	if f.isText(p.Covered.End) {
		digest.To = &api.RangeDigest_End{End: p.Covered.End}
	} else {
		digest.To = &api.RangeDigest_EndBytes{EndBytes: []byte(p.Covered.End)}
	}
	page := &api.Page{Guard: &api.Operation{Action: &api.Operation_RangeIs{RangeIs: digest}}}
	switch {
	case p.Next == "":
	case f.isText(p.Next):
		page.More = &api.Page_Next{Next: p.Next}
	default:
		page.More = &api.Page_NextBytes{NextBytes: []byte(p.Next)}
	}
	for _, item := range p.Items {
		page.Items = append(page.Items, f.item(item.Key, item.Value))
	}
	return page
}
