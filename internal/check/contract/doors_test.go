package contract

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"testing"

	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/check/promises"
	"example.com/catena/internal/cli"
)

// viaCommand makes commits with `catena txn`. No command takes the document of another call.
func viaCommand(ctx context.Context, call string, request []byte) ([]byte, error) {
	if call != "commit" {
		return viaJSON(ctx, address, call, request)
	}
	var out, notes bytes.Buffer
	code := cli.Main(ctx, []string{"txn", "--cluster", address, "--timeout", "1m"}, &cli.Console{In: bytes.NewReader(request), Out: &out, Err: &notes})
	if (code == 0) != (outcomeIn(out.Bytes()) == "APPLIED") {
		return out.Bytes(), fmt.Errorf("the exit code is %d: %s", code, &notes)
	}
	return out.Bytes(), nil
}

// onlyInJSON reports whether the relay has no call for a request: one run of an update, base64, or a shape that the client's types rule out.
func onlyInJSON(request []byte) bool {
	return slices.ContainsFunc([]string{
		`"update":true`, `_bytes"`, `\u0001`, `"clear_partition":false`, `"get":false`, `"persist":false`, `{"key":"n"}`, `"b","clear_partition"`,
		`"spend":9,"floor"`, `"add":1,"ttl_ms"`, `"add":1,"to_partition"`, `"exists":true,"ttl_ms"`, `"guards":[{"key":"k","get"`,
	}, func(shape string) bool { return bytes.Contains(request, []byte(shape)) })
}

// startTypeScript returns nil unless that client has been built.
func startTypeScript(t *testing.T) caller {
	const dir = "../../../clients/typescript"
	if _, err := os.Stat(dir + "/dist"); err != nil {
		t.Log("the scripts leave TypeScript out until `npm run build` has run in", dir)
		return nil
	}
	url, stop, err := promises.StartTypeScript(dir, []string{address})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := stop(); err != nil {
			t.Error(err)
		}
	})
	return func(ctx context.Context, call string, request []byte) ([]byte, error) {
		if onlyInJSON(request) {
			return viaJSON(ctx, address, call, request)
		}
		req, err := http.NewRequestWithContext(ctx, http.MethodPost, url+"/v1/"+call, bytes.NewReader(request))
		if err != nil {
			return nil, err
		}
		req.Header.Set("Connect-Timeout-Ms", "60000")
		reply, err := transport.Fetch(http.DefaultClient, req)
		if err != nil {
			return nil, err
		}
		defer reply.Close()
		return io.ReadAll(reply)
	}
}
