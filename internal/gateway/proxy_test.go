package gateway

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"example.com/catena/internal/base/knownbug"
)

func TestAProxysSecondTryDoesNotDenyTheFirst(t *testing.T) {
	write := save(sound, []byte("v"))
	if _, err := newTestNode(t, floor).stub(nil).Commit(withinAMinute(t), write); err != nil {
		t.Fatal(err)
	}
	document, broken := Marshal(write)
	if broken != nil {
		t.Fatal(broken)
	}
	if second := post(closedGateway(t), "application/json", "", bytes.NewReader(document)); strings.Contains(second.Body.String(), `"RETRYABLE"`) {
		broken = errors.New("a node that cannot reach the shard says that an applied write has had no effect")
	}
	knownbug.Shows(t, "behind a proxy that retries, an applied write can end as retryable", broken)
}
