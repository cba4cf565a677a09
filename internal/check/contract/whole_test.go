package contract

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"example.com/catena"
)

func TestAPageOrCountIsWholeUnlessTheReadIsPaged(t *testing.T) {
	t.Parallel()
	const keys = 9000 // their names have over 8 MiB
	ctx, p, all := t.Context(), newPartition(), catena.Range{}
	for first := 0; first < keys; first += catena.MaxOperations {
		txn := catena.NewTxn(p)
		for i := range catena.MaxOperations {
			txn.Add(fmt.Sprintf("%01000d", first+i), 1)
		}
		commit(t, txn)
	}
	for name, ask := range map[string]func(*catena.Query, catena.Range, int) *catena.Query{
		"count": (*catena.Query).Count, "scan": (*catena.Query).Scan, "reverse": (*catena.Query).ScanReverse,
	} {
		for _, limit := range []int{0, keys - 1} {
			_, err := client.Read(ctx, ask(catena.NewQuery(p).Paged().Reset(p), all, limit))
			if !errors.Is(err, catena.ErrInvalid) || !strings.Contains(err.Error(), "cut short") {
				t.Errorf("a %s up to %d gives %v", name, limit, err)
			}
			if page := read(t, ask(catena.NewQuery(p).Paged(), all, limit)).Pages[0]; !page.CutShort(limit) {
				t.Errorf("a paged %s up to %d has %d keys, and is not cut short", name, limit, page.Count)
			}
		}
		if page := read(t, ask(catena.NewQuery(p), all, 100)).Pages[0]; page.Count != 100 || page.CutShort(100) {
			t.Errorf("a %s up to 100 has %d keys", name, page.Count)
		}
	}
	for _, most := range []int{1, keys - 1, keys + 1} {
		if count, err := client.CountUpTo(ctx, p, all, most); count != min(most, keys) || err != nil {
			t.Errorf("the count up to %d is %d: %v", most, count, err)
		}
	}

	for header, want := range map[string]int{"true": http.StatusOK, "": http.StatusBadRequest} {
		request, _ := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+address+"/v1/read", strings.NewReader(`{"partition":"`+p+`","scan":[{"count":true}]}`))
		request.Header = http.Header{"Content-Type": {"application/json"}, "Catena-Paged": {header}, "User-Agent": {""}}
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		if _ = response.Body.Close(); response.StatusCode != want {
			t.Errorf("with the header %q, a long count gets %s", header, response.Status)
		}
	}

	every := doors(address)
	if relay := startTypeScript(t); relay != nil {
		every["TypeScript"] = relay
	}
	for door, via := range every {
		steps := []step{
			badRequest("read", `{"scan":[{"count":true,"partition":"`+p+`"}]}`),
			badRequest("read", `{"scan":[{"count":true,"limit":8999,"partition":"`+p+`"}]}`),
			{"read", `{"scan":[{"count":true,"limit":100,"partition":"` + p + `"}]}`, `{"pages":[{"count":"100"}]}`},
			{"read", `{"scan":[{"count":true,"partition":"` + p + `"}],"paged":true}`, ok},
		}
		if err := follow(ctx, t, shared, via, steps, &sharedCalls); err != nil {
			t.Errorf("%s: %v", door, err)
		}
	}
}
