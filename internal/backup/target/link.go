package target

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"net/url"
)

// Link is a signed URL for one file. A node gets links, and never a secret key.
type Link struct {
	// Name is for people. The URL must reach no log and no error.
	Name string `json:"name"`
	URL  string `json:"url"`
}

func (l Link) String() string { return l.Name }

// Place is the host and the path of the URL, which may be logged.
func (l Link) Place() string {
	if u, err := url.Parse(l.URL); err == nil {
		return fmt.Sprintf("%.300s", u.Host+u.Path)
	}
	return ""
}

// maxRefusal bounds what is read of one.
const maxRefusal = 16 << 10

// Open is as a Target's.
func (l Link) Open(ctx context.Context) (io.ReadCloser, error) {
	return l.do(ctx, http.MethodGet, nil, http.Header{})
}

// OpenPart is as a Target's.
func (l Link) OpenPart(ctx context.Context, offset, size int64) (io.ReadCloser, error) {
	return l.do(ctx, http.MethodGet, nil, http.Header{"Range": {fmt.Sprintf("bytes=%d-%d", offset, offset+size-1)}})
}

// Put is as a Target's. The store checks the content against its MD5.
func (l Link) Put(ctx context.Context, content, md5 []byte) error {
	answer, err := l.do(ctx, http.MethodPut, content, http.Header{"Content-Md5": {base64.StdEncoding.EncodeToString(md5)}})
	if err != nil {
		return err
	}
	return answer.Close()
}

func (l Link) do(ctx context.Context, method string, content []byte, header http.Header) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, method, l.URL, bytes.NewReader(content))
	if err != nil {
		return nil, explain(l.Name, err)
	}
	request.Header = header
	response, err := web.Do(request)
	if err != nil {
		return nil, explain(l.Name, err)
	}
	if response.StatusCode == http.StatusOK || response.StatusCode == http.StatusPartialContent {
		return response.Body, nil
	}
	defer response.Body.Close()
	refusal, _ := readRefusal(response)
	return nil, explain(l.Name, refusal)
}

// readRefusal finds a code only in the store's own answer.
func readRefusal(response *http.Response) (_ *Refusal, body []byte) {
	var answer struct {
		XMLName xml.Name `xml:"Error"`
		Code    string
	}
	// The status is enough.
	body, _ = io.ReadAll(io.LimitReader(response.Body, maxRefusal))
	_ = xml.Unmarshal(body, &answer)
	return &Refusal{response.StatusCode, answer.Code}, body
}
