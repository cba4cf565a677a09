//go:build nodejs

// Package node tests the Node.js example. It needs `npm ci && npm run generate` first.
package node

import (
	"context"
	"os"
	"os/exec"
	"testing"
	"time"

	"example.com/catena/internal/base/transport"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

func TestMain(m *testing.M) {
	defer testcluster.RemoveBuilds()
	m.Run()
}

func TestTrade(t *testing.T) {
	for _, secure := range []bool{false, true} {
		c := testcluster.New(t, testcluster.Options{Settings: launch.Settings{Nodes: 4, Shards: 4}, TLS: secure})
		n := c.Certs().Network(transport.Writer)
		run := func(script, argument, want string) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			cmd := exec.CommandContext(ctx, "node", script, argument)
			cmd.Env = append(os.Environ(), "CATENA_CLUSTER="+c.Address(), "CATENA_TLS_CA="+n.CA, "CATENA_TLS_CERT="+n.Cert, "CATENA_TLS_KEY="+n.Key)
			if out, err := cmd.CombinedOutput(); err != nil || string(out) != want {
				t.Errorf("with TLS %t got %v and\n%swant\n%s", secure, err, out, want)
			}
		}
		run("trade.js", "order-1", "order-1: sold; Alice has 50 gold and Bob 100\n")
		run("stream.js", "1500", "1500 of 1500 players got a potion\n")
		c.Nodes()[0].Pause()
		run("stream.js", "1800", "1800 of 1800 players got a potion\n")
		c.Nodes()[0].Kill()
		run("stream.js", "3000", "2000 of 3000 players got a potion\n")
		run("trade.js", "order-1", "order-1: sold earlier; Alice has 50 gold and Bob 100\n")
		run("trade.js", "order-2", "order-2: refused at operation 0: BELOW_FLOOR\n")
		c.Close()
	}
}
