package replica

import (
	"testing"

	"example.com/catena/internal/base/cluster"
)

func TestAReplicaThatIsHeldUpKeepsNoChunkOfTheStream(t *testing.T) {
	chunk := []byte("a message, and those of other chains")
	var in inbox
	in.deliver(cluster.Peer{}, chunk[:9])
	in.tick()
	in.deliver(cluster.Peer{}, chunk[:9])
	var batch events
	in.take(&batch)
	prompt, late := batch.messages[0].body, batch.messages[1].body
	if &prompt[0] != &chunk[0] || &late[0] == &chunk[0] || string(late) != "a message" {
		t.Fatalf("got %q at %p and %q at %p, from %p", prompt, prompt, late, late, chunk)
	}
}
