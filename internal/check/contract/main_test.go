package contract

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"example.com/catena"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

var (
	shared *testcluster.Cluster
	// address is one node's.
	address string
	client  *catena.Client
)

func TestMain(m *testing.M) {
	if err := run(m); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func run(m *testing.M) error {
	binary, err := testcluster.Build()
	if err != nil {
		return err
	}
	defer testcluster.RemoveBuilds()
	dir, err := os.MkdirTemp("", "catena-contract")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	shared, err = testcluster.Start(ctx, testcluster.Options{
		Binary: binary, Dir: dir, Settings: launch.Settings{Nodes: 4, Shards: 4}, MemberFlags: testcluster.PatientService,
	})
	if err != nil {
		return err
	}
	defer shared.Close()
	address = shared.Nodes()[0].Address
	if client, err = catena.NewClient(address, &catena.Options{Timeout: time.Minute}); err != nil {
		return err
	}
	defer client.Close()
	if m.Run() != 0 {
		err = errors.New("some tests failed")
	}
	return errors.Join(err, shared.Crashed())
}

var partitions atomic.Int64

func newPartition() string { return fmt.Sprint("test-", partitions.Add(1)) }

func commit(t *testing.T, txn *catena.Txn) catena.Result {
	t.Helper()
	result, err := client.Commit(t.Context(), txn)
	if err != nil {
		t.Fatal(err)
	}
	return result
}

func read(t *testing.T, q *catena.Query) catena.Snapshot {
	t.Helper()
	s, err := client.Read(t.Context(), q)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func expect(t *testing.T, err error, outcome catena.Outcome, reason catena.Reason) catena.Error {
	t.Helper()
	e, ok := errors.AsType[*catena.Error](err)
	if !ok || e.Outcome != outcome || e.Reason != reason {
		t.Fatalf("got %v, want %v: %v", err, outcome, reason)
	}
	return *e
}

// idAt returns an expiring ID that is offset from the present.
func idAt(offset time.Duration) string {
	ms := time.Now().Add(offset).UnixMilli()
	return fmt.Sprintf("%08x-%04x-7000-8000-000000000000", ms>>16, ms&0xffff)
}
