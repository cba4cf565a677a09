package transport

import (
	"net"
	"testing"
)

func TestOnlySocketsBeyondAFewShareAPoolWhichEndsWithTheLast(t *testing.T) {
	conn, _ := socketPair(t)
	for range fewStreams {
		pool, leave := SharedPool(conn)
		if t.Cleanup(leave); pool != nil {
			t.Fatal("one of the first streams has a pool")
		}
	}
	pipe, _ := net.Pipe()
	if pool, _ := SharedPool(pipe); pool != nil {
		t.Error("a stream without a socket has a pool")
	}
	first, leaveFirst := SharedPool(conn)
	second, leaveSecond := SharedPool(conn)
	if leaveFirst(); first == nil || second != first || shared.pool != first {
		t.Errorf("two further streams have the pools %p and %p, and the process has %p", first, second, shared.pool)
	}
	if leaveSecond(); shared.pool != nil {
		t.Error("the pool has outlasted its streams")
	}
}
