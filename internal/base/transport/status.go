package transport

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
)

// StatusError is an HTTP answer that reports a failure.
type StatusError struct {
	Code    int
	Message string
}

func (e *StatusError) Error() string { return fmt.Sprintf("%s (HTTP %d)", e.Message, e.Code) }

// Is matches ErrOtherProtocol.
func (e *StatusError) Is(target error) bool {
	return target == ErrOtherProtocol && e.Code == http.StatusUpgradeRequired
}

// ResponseError returns a *StatusError with the start of the response's body.
func ResponseError(resp *http.Response) error {
	text, _ := io.ReadAll(io.LimitReader(resp.Body, 4096))
	message := strings.TrimSpace(string(text))
	if message == plainToTLS {
		message = "the server uses TLS; pass --tls-ca, --tls-cert and --tls-key, or catena.TLS in Go"
	}
	return &StatusError{resp.StatusCode, message}
}

// Refused reports whether err is final. After any other error the call may or
// may not have taken effect, and can be made again.
func Refused(err error) bool {
	answer, ok := errors.AsType[*StatusError](err)
	return ok && answer.Code < http.StatusInternalServerError && answer.Code != http.StatusMisdirectedRequest
}
