package following

import (
	"context"
	"fmt"
	"io"
	"os"
	"regexp"
	"strings"
	"testing"

	"example.com/catena"
)

// The body of this function is the example of docs/build/change-feed.md.
func example(ctx context.Context, client *catena.Client, out io.Writer) error {
	feed, err := client.Changes(ctx, catena.FromOldest(), &catena.FeedOptions{Partition: "realm-7"})
	if err != nil {
		return err
	}
	defer feed.Close()
	for !feed.CaughtUp() {
		transactions, err := feed.Next(ctx)
		if err != nil {
			return err
		}
		for _, t := range transactions {
			fmt.Fprintln(out, t.ID, "changed", len(t.Changes), "keys")
		}
	}
	return nil
}

func TestTheManualsExampleIsTheOneThatRuns(t *testing.T) {
	words := func(text string) string { return strings.Join(strings.Fields(text), " ") }
	block := regexp.MustCompile("(?s)```go(.*?)```").FindSubmatch(must(os.ReadFile("../../../docs/build/change-feed.md")))
	if !strings.Contains(words(string(must(os.ReadFile("docs_test.go")))), words(string(block[1]))) {
		t.Errorf("this file lacks %s", block[1])
	}
}
