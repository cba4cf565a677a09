package contract

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"strings"
	"testing"

	"example.com/catena"
)

// The bodies of these functions are the Go examples of docs/build/api.md and docs/build/go.md.

func commitExample(ctx context.Context, out io.Writer) error {
	client, err := catena.NewClient(address, nil)
	if err != nil {
		return err
	}
	defer client.Close()

	trade := catena.NewTxn("realm-7").WithID(catena.NamedID("order-8812")).
		Spend("alice/gold", 100).
		Add("bob/gold", 100).
		Move("bob/items/sword", "alice/items/sword")
	result, err := client.Commit(ctx, trade)
	if errors.Is(err, catena.ErrRefused) {
		fmt.Fprintln(out, "no deal:", err)
	} else if err == nil {
		fmt.Fprintln(out, "Alice has", result.Counters[0], "gold left")
	}
	return err
}

func auditExample(ctx context.Context, out io.Writer) error {
	snapshot, err := client.Read(ctx, catena.NewQuery("realm-7").Get("alice/gold", "bob/gold", "alice/items/sword", "bob/items/sword"))
	if err != nil {
		return err
	}
	v := snapshot.Values
	fmt.Fprintln(out, "gold:", v[0].Counter+v[1].Counter, "one sword:", v[2].Exists() != v[3].Exists())
	return nil
}

func giftExample(ctx context.Context) error {
	gift := catena.NewTxn("realm-3").WithID(catena.NamedID("gift-17")).Spend("alice/gold", 10)
	gift.In("realm-4").Credit("bob/gold", 9)
	gift.In("platform").Credit("fees", 1)
	_, err := client.Commit(ctx, gift)
	return err
}

func readExample(ctx context.Context, out io.Writer) error {
	query := catena.NewQuery("realm-7").Get("alice/gold").Scan(catena.Prefix("alice/items/"), 100)
	snapshot, err := client.Read(ctx, query)
	if err != nil {
		return err
	}
	fmt.Fprintln(out, "gold:", snapshot.Values[0].Counter)
	for _, item := range snapshot.Pages[0].Items {
		fmt.Fprintf(out, "%s: %s\n", item.Key, item.Bytes)
	}
	return nil
}

func updateExample(ctx context.Context) error {
	_, err := client.Update(ctx, "realm-7", func(run *catena.Run) error {
		items, err := run.Scan(catena.Prefix("alice/items/"), 0)
		if err != nil {
			return err
		}
		if len(items) >= 20 {
			return errors.New("the bag is full")
		}
		run.Put("alice/items/shield", []byte("oak"))
		return nil
	})
	return err
}

func asyncExample(ctx context.Context, outcomes chan<- catena.Outcome) error {
	reward := catena.NewTxn("realm-7").Add("alice/gold", 5)
	err := client.CommitAsync(ctx, reward, func(result catena.Result, err error) {
		outcomes <- catena.OutcomeOf(err)
	})
	return err
}

func readText(t *testing.T, path string) string {
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return strings.ReplaceAll(string(text), "\r\n", "\n")
}

// The examples name their partitions and IDs, so each can run only once on a cluster.
var ran = map[string]bool{}

func once(t *testing.T) {
	if ran[t.Name()] {
		t.Skip("has run on this cluster")
	}
	ran[t.Name()] = true
}

func TestTheGoExamples(t *testing.T) {
	once(t)
	source := strings.ReplaceAll(readText(t, "docs_test.go"), "\n\t", "\n")
	for _, block := range regexp.MustCompile("(?s)```go\n(.*?)```").FindAllStringSubmatch(readText(t, "../../../docs/build/api.md")+readText(t, "../../../docs/build/go.md"), -1) {
		if !strings.Contains(source, block[1]) {
			t.Errorf("this example is not tested:\n%s", block[1])
		}
	}
	commit(t, catena.NewTxn("realm-7").SetCounter("alice/gold", 150).Put("bob/items/sword", []byte("steel")).In("realm-3").Add("alice/gold", 10))
	var out strings.Builder
	ctx, outcomes := t.Context(), make(chan catena.Outcome, 1)
	if err := errors.Join(commitExample(ctx, &out), auditExample(ctx, &out), giftExample(ctx), updateExample(ctx), asyncExample(ctx, outcomes)); err != nil {
		t.Fatal(err)
	}
	fmt.Fprintln(&out, <-outcomes)
	const want = "Alice has 50 gold left\ngold: 150 one sword: true\napplied\ngold: 55\nalice/items/shield: oak\nalice/items/sword: steel\n"
	if err := readExample(ctx, &out); err != nil || out.String() != want {
		t.Fatalf("error %v, output:\n%s", err, &out)
	}
}
