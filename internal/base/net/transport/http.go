package transport

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strconv"
)

// Number reads a number from the request's query. If it cannot, it answers the
// request and returns false.
func Number[N ~uint32 | ~uint64](w http.ResponseWriter, r *http.Request, name string, n *N) bool {
	value, err := strconv.ParseUint(r.URL.Query().Get(name), 10, 64)
	if *n = N(value); err != nil || uint64(*n) != value {
		http.Error(w, fmt.Sprintf("the parameter %q is not a number in range", name), http.StatusBadRequest)
		return false
	}
	return true
}

// WriteJSON answers a request with v.
func WriteJSON(w http.ResponseWriter, v any) {
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(v)
}

// Fetch sends a request, and returns the body of its answer for the caller to
// close. Any status but 200 is a *StatusError.
func Fetch(client *http.Client, req *http.Request) (io.ReadCloser, error) {
	body, _, err := FetchWithLength(client, req)
	return body, err
}

// FetchWithLength also returns the length that the answer has announced, or -1.
func FetchWithLength(client *http.Client, req *http.Request) (io.ReadCloser, int64, error) {
	resp, err := client.Do(req)
	if err != nil {
		return nil, 0, err
	}
	if resp.StatusCode != http.StatusOK {
		defer resp.Body.Close()
		return nil, 0, ResponseError(resp)
	}
	return resp.Body, resp.ContentLength, nil
}
