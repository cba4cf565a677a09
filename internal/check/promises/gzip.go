package promises

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"net/http"
)

const zippedAnswers = "JSON answers in gzip"

// zipping compresses requests, and offers to take answers so.
type zipping struct {
	http.RoundTripper
	judged *judged
}

func (z zipping) RoundTrip(plain *http.Request) (*http.Response, error) {
	defer plain.Body.Close()
	var body bytes.Buffer
	zip, _ := gzip.NewWriterLevel(&body, gzip.BestSpeed)
	_, _ = io.Copy(zip, plain.Body) // both ends are in memory
	_ = zip.Close()
	request := plain.Clone(plain.Context())
	request.Body, request.ContentLength, request.GetBody = io.NopCloser(&body), int64(body.Len()), nil
	request.Header.Set("Content-Encoding", "gzip")
	request.Header.Set("Accept-Encoding", "gzip")
	response, err := z.RoundTripper.RoundTrip(request)
	if err != nil || response.Header.Get("Content-Encoding") != "gzip" {
		return response, err
	}
	defer response.Body.Close()
	zipped, err := io.ReadAll(response.Body)
	if err != nil {
		return nil, err
	}
	text, err := unzip(zipped)
	if err != nil {
		z.judged.fail(promiseTyped, "", "%s has answered with %d bytes that are no gzip: %v", request.URL, len(zipped), err)
		return nil, err
	}
	z.judged.count(zippedAnswers)
	response.Body = io.NopCloser(bytes.NewReader(text))
	return response, nil
}

func unzip(zipped []byte) ([]byte, error) {
	reader, err := gzip.NewReader(bytes.NewReader(zipped))
	if err != nil {
		return nil, err
	}
	return io.ReadAll(reader)
}

func (l *workload) zippedAt(address string) jsonRoute {
	route := l.jsonAt(address)
	route.client = &http.Client{Transport: zipping{l.http.Transport, &l.judged}}
	return route
}

// proveGzip reads one long answer that shrinks and one that does not, which a node packs in different ways.
func (l *workload) proveGzip() error {
	w, route := l.newWorker(0), l.zippedAt(l.addresses[0])
	var repeats []op
	for i := range 900 {
		repeats = append(repeats, op{Kind: "put", Key: fmt.Sprintf("g/%060d", i), Value: "the same in each key"})
	}
	for i, ops := range [][]op{repeats, {{Kind: "put", Key: "g", Value: "v1*100000"}}} {
		p := l.zipped[i]
		for _, c := range []*call{w.named(w.commitOf(p, ops...)), {Kind: readCall, Partition: p.name, Looks: []look{{}}}} {
			if err := l.insist(route, c); err != nil {
				return err
			}
		}
	}
	return nil
}
