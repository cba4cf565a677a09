package contract

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"example.com/catena/internal/admin"
	"example.com/catena/internal/base/net/certs"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli"
	"example.com/catena/internal/cli/launch"
)

// needCSharp returns a context that ends a test which hangs.
func needCSharp(t *testing.T) context.Context {
	if os.Getenv("TEST_CSHARP") == "" {
		t.Skip("clients/csharp/check.sh runs this, with the programs that it has built")
	}
	ctx, cancel := context.WithTimeout(context.Background(), 15*time.Minute)
	t.Cleanup(cancel)
	return ctx
}

// startCSharp starts a program of clients/csharp. The test fails unless that succeeds, at the latest when its input ends.
func startCSharp(ctx context.Context, t *testing.T, program string, args ...string) (io.Writer, *bufio.Reader) {
	cmd := exec.CommandContext(ctx, "dotnet", append([]string{filepath.Join(os.Getenv("TEST_CSHARP"), program+".dll")}, args...)...)
	var notes bytes.Buffer
	cmd.Stderr, cmd.Env = &notes, append(os.Environ(), "HOME="+t.TempDir())
	in, inErr := cmd.StdinPipe()
	out, outErr := cmd.StdoutPipe()
	if err := errors.Join(inErr, outErr, cmd.Start()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := errors.Join(in.Close(), cmd.Wait()); err != nil {
			t.Errorf("%v\n%s", err, &notes)
		}
	})
	return in, bufio.NewReader(out)
}

func keepFeed(ctx context.Context, t *testing.T, c *testcluster.Cluster) {
	var out bytes.Buffer
	if cli.Main(ctx, []string{"feed", "--keep", "1h", "--cluster", c.Address(), "--timeout", "5m"}, &cli.Console{Out: &out, Err: &out}) != 0 {
		t.Fatal(&out)
	}
}

func TestScriptsInCSharp(t *testing.T) {
	ctx := needCSharp(t)
	requests, replies := startCSharp(ctx, t, "Catena.Tests", "relay", address)
	for name, steps := range scripts() {
		t.Run(name, func(t *testing.T) {
			via := func(ctx context.Context, call string, request []byte) ([]byte, error) {
				// This relay speaks base64 too.
				if name != "binary data" && onlyInJSON(request) {
					return viaJSON(ctx, address, call, request)
				}
				line := bytes.NewBufferString(call + " ")
				if err := json.Compact(line, request); err != nil {
					return nil, err
				}
				if _, err := fmt.Fprintln(requests, line); err != nil {
					return nil, err
				}
				return replies.ReadBytes('\n')
			}
			if err := follow(ctx, t, shared, via, steps, &sharedCalls); err != nil {
				t.Fatal(err)
			}
		})
	}
}

func TestOutcomesInCSharp(t *testing.T) {
	startCSharp(needCSharp(t), t, "Catena.Tests", "outcomes")
}

func TestUpdatesAndTheFeedInCSharp(t *testing.T) {
	ctx := needCSharp(t)
	keepFeed(ctx, t, shared)
	startCSharp(ctx, t, "Catena.Tests", "calls", address)
}

func TestTheExampleInCSharp(t *testing.T) {
	const want = "order-1 leaves Alice 50\norder-1 leaves Alice 50\norder-2 is refused: BelowFloor\ngold: 150, items: items/alice/sword\n"
	_, out := startCSharp(needCSharp(t), t, "Shop", address)
	if got, err := io.ReadAll(out); err != nil || string(got) != want {
		t.Errorf("it printed %q, %v", got, err)
	}
}

func TestTLSInCSharp(t *testing.T) {
	ctx := needCSharp(t)
	c := testcluster.New(t, testcluster.Options{
		Settings: launch.Settings{Nodes: 1, Shards: 1, Replicas: 1, MinCopies: 1}, MemberFlags: testcluster.PatientService, TLS: true,
	})
	if _, err := certs.NewAuthority(certs.Named(string(c.Certs()), "foreign"), time.Now().Add(time.Hour)); err != nil {
		t.Fatal(err)
	}
	startCSharp(ctx, t, "Catena.Tests", "tls", c.Address(), string(c.Certs()))
}

func TestFaultsInCSharp(t *testing.T) {
	ctx := needCSharp(t)
	// Each node has every shard, so two can die with no copy to be made.
	c := testcluster.New(t, testcluster.Options{Settings: launch.Settings{Nodes: 4, Shards: 4, Replicas: 4}, MemberFlags: testcluster.PatientService})
	keepFeed(ctx, t, c)
	alive := slices.Clone(c.Nodes())
	done, victims := startCSharp(ctx, t, "Catena.Tests", "faults", alive[0].Address)
	for len(alive) > 2 {
		var victim string
		if _, err := fmt.Fscanln(victims, &victim); err != nil {
			t.Fatal(err)
		}
		c.AwaitStatus(ctx, t, "each chain to have the nodes that are alive", func(s *admin.Status) bool {
			return s.Ready && !slices.ContainsFunc(s.Shards, func(shard admin.Shard) bool { return len(shard.Members) != len(alive) })
		})
		i := slices.IndexFunc(alive, func(p *testcluster.Process) bool { return p.Address == victim })
		if i < 0 {
			t.Fatalf("the client uses %s, which is no live node", victim)
		}
		alive[i].Kill()
		alive = slices.Delete(alive, i, i+1)
		if _, err := fmt.Fprintln(done); err != nil {
			t.Fatal(err)
		}
	}
}
