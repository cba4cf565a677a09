package wire

import "net/http"

// shortHeader is sent with the upgrade of a connection that gets share with small writes.
const shortHeader = "Catena-Short-Answers"

// Short is the size up to which a read's answer holds a connection up no more than a write's does.
const Short = 512

// AskForShortAnswers adds to the headers of an upgrade. The node then gives ReasonLongAnswer in the place
// of a read's answer that is not short, if that and the answers before it which have not left are Large.
func AskForShortAnswers(request http.Header) { request.Set(shortHeader, "1") }

// WantsShortAnswers undoes AskForShortAnswers.
func WantsShortAnswers(request http.Header) bool { return request.Get(shortHeader) != "" }

// OnlyGets reports whether all operations of an encoded request are gets.
func OnlyGets(request []byte) bool {
	var r Request
	if r.Decode(request) != nil {
		return false
	}
	var op Op
	for d := NewDecoder(r.Ops); d.More(); {
		if op.Decode(&d); op.Code != OpGet {
			return false
		}
	}
	return true
}
