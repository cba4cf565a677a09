package transport

import (
	"net/http"
	"strings"
	"testing"
)

func TestAnInsecurePortTellsPagesFromPrograms(t *testing.T) {
	n := &Network{Insecure: true}
	if err := n.CheckServer("db1.example:7400"); err != nil {
		t.Fatal(err)
	}
	address := serveWith(t, n, portLimits, func(http.ResponseWriter, *http.Request) {})
	const browser = "Accept-Language: en"
	for _, c := range []struct{ request, host, headers, want string }{
		{"POST /v1/commit", "page.example", "Origin: http://page.example", "403"},
		{"POST /admin/drain", "page.example", "Origin: http://page.example", "403"},
		{"POST /v1/commit", "10.0.0.1", "Origin: null", "403"},
		{"GET /internal/snapshot", "page.example", browser, "403"},
		{"GET /internal/snapshot", "page.example", "Accept-Language:", "403"},
		{"GET /debug/pprof/", "page.example", "Sec-Fetch-Site: same-origin", "403"},
		{"GET /debug/pprof/", "10.0.0.1", browser, "403"},
		{"GET /debug/pprof/", "[::ffff:7f00:1]", "Origin: http://page.example", "403"},

		{"POST /v1/commit", "db1.example:7400", "Origin: http://db1.example:7400", "200"},
		{"POST /v1/commit", "balancer.example", "Accept-Language: *", "200"},
		{"POST /admin/drain", "balancer.example", "User-Agent: curl", "200"},
		{"GET /debug/pprof/", "db1.example", "User-Agent: curl", "200"},
		{"GET /debug/pprof/", "localhost", browser + "\r\nSec-Fetch-Site: none", "200"},
		{"GET /", "balancer.example", browser, "200"},
	} {
		if line := statusLine(send(t, address, c.request+" HTTP/1.1\r\nHost: "+c.host+"\r\n"+c.headers+"\r\n\r\n")); !strings.Contains(line, c.want) {
			t.Errorf("%+v got %q", c, line)
		}
	}
}
