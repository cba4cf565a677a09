package main

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

func TestMain(m *testing.M) {
	defer testcluster.RemoveBuilds()
	m.Run()
}

func TestShop(t *testing.T) {
	testcluster.InjectsFaults(t)
	shop := filepath.Join(t.TempDir(), "shop")
	if out, err := exec.CommandContext(t.Context(), "go", "build", "-buildvcs=false", "-o", shop, ".").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	c := testcluster.New(t, testcluster.Options{Settings: launch.Settings{Nodes: 4, Shards: 1}})
	expect := func(args string, code int, want string) {
		t.Helper()
		cmd := exec.CommandContext(t.Context(), shop, append([]string{"-cluster", c.Address()}, strings.Fields(args)...)...)
		if out, err := cmd.CombinedOutput(); cmd.ProcessState.ExitCode() != code || string(out) != want {
			t.Errorf("shop %s: got %v and\n%swant\n%s", args, err, out, want)
		}
	}
	expect("order-1", 0, "order-1: bought\ngold 60, potions 1\n")
	expect("-price 30 order-2", 0, "order-2: refused because of bob/price\ngold 60, potions 1\n")
	expect("-settle order-3", 0, "order-3: cancelled\ngold 60, potions 1\n")
	expect("order-3", 0, "order-3: cancelled\ngold 60, potions 1\n")

	// The node that ran the order dies with the shop.
	expect("-crash order-4", 3, "")
	chain, err := c.Chain(t.Context(), 0)
	if err != nil {
		t.Fatal(err)
	}
	chain[0].Kill()
	expect("order-4", 0, "order-4: bought earlier\ngold 20, potions 2\n")
	expect("-settle order-4", 0, "order-4: bought earlier\ngold 20, potions 2\n")
	expect("order-5", 0, "order-5: refused because of alice/gold\ngold 20, potions 2\n")
}
