// Package tsrelay lets checks make calls through the TypeScript client, in a process of its own.
package tsrelay

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// Start returns the URL at which the relay of the client in dir takes calls. tls is empty, or the files of the CA, a certificate and its key.
func Start(dir string, addresses []string, tls ...string) (url string, stop func() error, _ error) {
	relay := exec.Command("node", append([]string{filepath.Join(dir, "dist", "test", "relay.js"), strings.Join(addresses, ",")}, tls...)...)
	relay.Stderr = os.Stderr
	in, inErr := relay.StdinPipe()
	out, outErr := relay.StdoutPipe()
	if err := errors.Join(inErr, outErr, relay.Start()); err != nil {
		return "", nil, err
	}
	stop = func() error { return errors.Join(in.Close(), relay.Wait()) }
	var port int
	if _, err := fmt.Fscan(out, &port); err != nil {
		return "", nil, fmt.Errorf("start the TypeScript client, which `npm run build` must have made: %w", errors.Join(err, stop()))
	}
	return fmt.Sprint("http://127.0.0.1:", port), stop, nil
}
