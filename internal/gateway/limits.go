package gateway

import (
	"cmp"
	"encoding/base64"
	"fmt"
	"iter"
	"slices"
	"unicode/utf8"
	"unsafe"

	"example.com/catena"
	"example.com/catena/api"
)

const (
	// maxBody bounds a request and the reply to a read. It leaves room for the greatest of either in base64.
	maxBody = 2 * catena.MaxRequestSize
	// maxReply bounds the estimate for a reply. It leaves room for what surrounds that, and for gzip to make it longer.
	maxReply = maxBody - 16<<10
	// maxElements bounds the fields of a request, and the keys that a read's scans return. Two bytes can
	// decode to an element of a hundred, so a limit on bytes alone does not bound the memory.
	maxElements = 32 * catena.MaxOperations
	// itemOverhead is the most that JSON puts around a key and its value.
	itemOverhead = 80
)

var errTooManyElements = fmt.Errorf("the request has over %d elements; the limit is %d operations", maxElements, catena.MaxOperations)

// scanLimits returns the limit of each scan. If they ask for over maxElements keys, those that ask for the most get equal parts.
func scanLimits(scans []*api.Scan) []int {
	limits := make([]int, len(scans))
	for i, scan := range scans {
		if !scan.GetCount() {
			limits[i] = int(min(cmp.Or(scan.GetLimit(), maxElements), maxElements))
		}
	}
	left, part := maxElements, maxElements
	for i, limit := range slices.Sorted(slices.Values(limits)) {
		if part = max(left/(len(limits)-i), 1); limit > part {
			break
		}
		left -= limit
	}
	for i := range limits {
		limits[i] = min(limits[i], part)
	}
	return limits
}

// checkWhole goes by the limits that the caller gave, which scanLimits may have lowered.
func checkWhole(scans []*api.Scan, pages []catena.Page) error {
	for i := range pages {
		if pages[i].CutShort(int(scans[i].GetLimit())) {
			return invalid(fmt.Errorf("scan %d is cut short after %d keys, since one read can cover no more; "+
				"give it a lower limit, or set paged in the request and go on from each page's next", i, pages[i].Count))
		}
	}
	return nil
}

// replySize is about the length of the response to a read, given the length of a text in it.
func replySize(keys []string, s catena.Snapshot, lengthOf func(string) int) (size int) {
	item := func(key string, v *catena.Value) {
		size += itemOverhead + lengthOf(key) + lengthOf(unsafe.String(unsafe.SliceData(v.Bytes), len(v.Bytes)))
		if !v.ExpiresAt.IsZero() {
			size += deadlineOverhead
		}
	}
	for i := range s.Values {
		item(keys[i], &s.Values[i])
	}
	for _, page := range s.Pages {
		size += 2*itemOverhead + lengthOf(page.Partition) + lengthOf(page.Covered.Start) + lengthOf(page.Covered.End) + lengthOf(page.Next)
		for i := range page.Items {
			item(page.Items[i].Key, &page.Items[i].Value)
		}
	}
	return size
}

func base64Length(s string) int { return base64.StdEncoding.EncodedLen(len(s)) }

// jsonLength is the length of a key or a value in JSON.
func jsonLength(s string) int {
	if !utf8.ValidString(s) {
		return base64Length(s)
	}
	length := len(s)
	for i := range len(s) {
		switch c := s[i]; {
		case c == '"' || c == '\\' || c == '\n' || c == '\r' || c == '\t':
			length++
		case c < ' ':
			length += len(`u0000`)
		}
	}
	return length
}

// outsideStrings yields the index of each byte of a JSON document that is in no string.
func outsideStrings(document []byte) iter.Seq[int] {
	return func(yield func(int) bool) {
		for i, quoted := 0, false; i < len(document); i++ {
			switch c := document[i]; {
			case c == '"':
				quoted = !quoted
			case c == '\\':
				i++
			case !quoted && !yield(i):
				return
			}
		}
	}
}

func jsonElements(document []byte) (count int) {
	for i := range outsideStrings(document) {
		if document[i] == ',' {
			count++
		}
	}
	return count
}
