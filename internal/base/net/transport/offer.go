package transport

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
)

// A caller without TLS begins by offering checked records. The offer is a request that HTTP servers answer by themselves,
// without a handler, so one that knows nothing of records says so, and the connection goes on in plain HTTP.
//
// Damage cannot pass for that. The consent is nothing like HTTP, and a server takes what is nearly an offer for a damaged one.
const (
	offerStart  = "OPTIONS * HTTP/1.1\r\nHost: catena\r\nCatena-Records: checked by CRC-32C\r\nUser-Agent: "
	clientOffer = offerStart + "catena/client\r\n\r\n"
	serverOffer = offerStart + serverALPN + "\r\n\r\n"
	consent     = "catena/checked\r\n"
	// nearly is how many bytes of a consent, or of an offer's first piece, may be wrong. Any other request or answer differs in more before it ends.
	nearly = 4
)

// errDeclinedAndClosed is what a proxy may do with an offer.
var errDeclinedAndClosed = errors.New("the server declined checksums, and closed the connection")

// differences counts the bytes of got that are not those at the start of want.
func differences(got []byte, want string) (n int) {
	for i, b := range got {
		if b != want[i] {
			n++
		}
	}
	return n
}

// offerChecks returns conn itself if the server declines.
func offerChecks(ctx context.Context, conn net.Conn, asServer bool) (net.Conn, error) {
	offer := clientOffer
	if asServer {
		offer = serverOffer
	}
	stop := context.AfterFunc(ctx, func() { _ = conn.Close() })
	agreed, err := exchangeOffer(conn, offer)
	switch {
	case !stop():
		return nil, ctx.Err()
	case err != nil:
		return nil, err
	case agreed:
		return newCheckedConn(conn), nil
	}
	return conn, nil
}

func exchangeOffer(conn net.Conn, offer string) (agreed bool, _ error) {
	if _, err := io.WriteString(conn, offer); err != nil {
		return false, err
	}
	// No server says more until it is asked again, so the reader takes no byte that is another's.
	answer := bufio.NewReaderSize(io.LimitReader(conn, maxHeaders), len(consent))
	start, err := answer.Peek(len(consent))
	switch wrong := differences(start, consent); {
	case err != nil:
		return false, err
	case wrong == 0:
		return true, nil
	case wrong <= nearly:
		return false, reportDamage(conn)
	}
	resp, err := http.ReadResponse(answer, nil)
	if err != nil {
		return false, err
	}
	defer resp.Body.Close()
	if resp.Close {
		return false, errDeclinedAndClosed
	}
	_, err = io.Copy(io.Discard, resp.Body)
	return false, err
}

// hearOffer reads from a caller without TLS until it is clear whether that begins with an offer.
// It reports damage as the connection's end, of which the server says nothing.
func (c *served) hearOffer() error {
	start := make([]byte, 0, len(clientOffer))
	for {
		n, err := c.Conn.Read(start[len(start):cap(start)])
		start = start[:len(start)+n]
		switch wrong := min(differences(start, clientOffer), differences(start, serverOffer)); {
		// An offer is written at once, so it nearly always arrives whole. No other request has half of its bytes.
		case wrong > nearly && (len(start) < cap(start) || 2*wrong > len(start)):
			c.stream, c.early = c.Conn, start
			return nil
		case err != nil:
			return err
		case len(start) < cap(start):
		case wrong > 0:
			_, _ = reportDamage(c), c.Close()
			return io.EOF
		default:
			c.stream = newCheckedConn(c.Conn)
			_, err = io.WriteString(c.Conn, consent)
			return err
		}
	}
}
