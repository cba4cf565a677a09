package transport

import (
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"example.com/catena/internal/base/knownbug"
)

func TestOneClientLeavesAPlaceForAnother(t *testing.T) {
	address := serveWithin(t, limits{connections: upTo(8), greeting: time.Hour, idle: time.Hour, standstill: time.Hour})
	for range 8 {
		statusLine(send(t, address, postCommit))
	}
	other, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}).Dial("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	defer other.Close()
	_, broken := io.WriteString(other, postCommit)
	if line := statusLine(other); !strings.Contains(line, "200") {
		broken = fmt.Errorf("the only connection of another client got %q", line)
	}
	knownbug.Shows(t, "one client can take every place for clients", broken)
}
