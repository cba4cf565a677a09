package transport

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
)

// A caller without TLS begins by offering checked records, and goes on only if the server consents. So no damage can turn the checks off.
//
// The server's port also takes plain HTTP, which is why the offer has the form of a request. What is nearly an offer counts as a damaged one.
const (
	offerStart  = "OPTIONS * HTTP/1.1\r\nHost: catena\r\nCatena-Records: checked by CRC-32C\r\nUser-Agent: "
	clientOffer = offerStart + "catena/client\r\n\r\n"
	serverOffer = offerStart + serverALPN + "\r\n\r\n"
	consent     = "catena/checked\r\n"
	// nearly is how many bytes of a consent, or of an offer's first piece, may be wrong. Any other request or answer differs in more before it ends.
	nearly = 4
)

var errNoConsent = errors.New("it did not agree to checksums: it may need TLS, be no Catena server, be one from before 0.8.0 or be a proxy " +
	"that reads HTTP, or the network has damaged the connection's first bytes")

// differences counts the bytes of got that are not those at the start of want.
func differences(got []byte, want string) (n int) {
	for i, b := range got {
		if b != want[i] {
			n++
		}
	}
	return n
}

func offerChecks(ctx context.Context, conn net.Conn, asServer bool) (net.Conn, error) {
	offer := clientOffer
	if asServer {
		offer = serverOffer
	}
	stop := context.AfterFunc(ctx, func() { _ = conn.Close() })
	switch err := exchangeOffer(conn, offer); {
	case !stop():
		return nil, ctx.Err()
	case err != nil:
		return nil, err
	}
	return newCheckedConn(conn), nil
}

func exchangeOffer(conn net.Conn, offer string) error {
	if _, err := io.WriteString(conn, offer); err != nil {
		return err
	}
	// No server says more until it is asked again, so the reader takes no byte that is another's.
	answer := bufio.NewReaderSize(io.LimitReader(conn, maxHeaders), len(consent))
	start, err := answer.Peek(len(consent))
	switch wrong := differences(start, consent); {
	case err != nil || wrong == 0:
		return err
	case wrong <= nearly:
		return reportDamage(conn)
	}
	if resp, err := http.ReadResponse(answer, nil); err == nil {
		defer resp.Body.Close()
		// Any other answer may be that to a damaged offer, and so is not final.
		if err := ResponseError(resp); strings.HasPrefix(err.Error(), usesTLS) {
			return err
		}
	}
	return errNoConsent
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
