package contract

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"
)

func needPython(t *testing.T) string {
	python := os.Getenv("TEST_PYTHON")
	if python == "" {
		t.Skip("clients/python/check.sh runs this, with a Python that has the client")
	}
	return python
}

// startPython returns the address of a relay, which makes each call of the JSON interface through the Python client.
func startPython(t *testing.T) string {
	relay := exec.Command(needPython(t), "../../../clients/python/test/relay.py", address)
	relay.Stderr = os.Stderr
	in, inErr := relay.StdinPipe()
	out, outErr := relay.StdoutPipe()
	if err := errors.Join(inErr, outErr, relay.Start()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := errors.Join(in.Close(), relay.Wait()); err != nil {
			t.Error(err)
		}
	})
	var port int
	if _, err := fmt.Fscan(out, &port); err != nil {
		t.Fatal(err)
	}
	return fmt.Sprint("127.0.0.1:", port)
}

func TestScriptsInPython(t *testing.T) {
	relay := startPython(t)
	for name, steps := range scripts() {
		t.Run(name, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
			defer cancel()
			via := func(ctx context.Context, call string, request []byte) ([]byte, error) {
				// This relay speaks base64 too.
				if name != "binary data" && onlyInJSON(request) {
					return viaJSON(ctx, address, call, request)
				}
				return viaJSON(ctx, relay, call, request)
			}
			if err := follow(ctx, t, shared, via, steps, &sharedCalls); err != nil {
				t.Fatal(err)
			}
		})
	}
}
