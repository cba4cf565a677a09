package catena

import (
	"context"
	"testing"
	"time"

	"example.com/catena/internal/base/net/transport"
)

// A callback that blocks stands for a process that gets no core.
func TestAClientThatIsLateToReadDoesNotBlameItsNode(t *testing.T) {
	f := newFakeCluster(t, 1, 1)
	c, node := f.client(&Options{Timeout: time.Minute}), f.nodes[0]
	blocked, resume := make(chan struct{}), make(chan struct{})
	defer close(resume)
	if err := c.CommitAsync(context.Background(), put("p"), func(Result, error) { close(blocked); <-resume }); err != nil {
		t.Fatal(err)
	}
	first := node.next()
	first.answer(applied)
	receive(t, blocked)
	for i := range 35 {
		if _, err := first.conn.Write(transport.BeginFrame(nil, 0)); err != nil {
			t.Fatalf("the client has hung up on a node that sent signs of life: %v", err)
		}
		if i == 0 {
			beginCommit(t, c, put("p"))
		}
		time.Sleep(100 * time.Millisecond)
	}
}
