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

const usesTLS = "the server uses TLS; pass --tls-ca, --tls-cert and --tls-key, or catena.TLS in Go"

// ResponseError returns a *StatusError with the start of the response's body.
func ResponseError(resp *http.Response) error {
	text, _ := io.ReadAll(io.LimitReader(resp.Body, 4096))
	message := strings.TrimSpace(string(text))
	if message == plainToTLS {
		message = usesTLS
	}
	return &StatusError{resp.StatusCode, message}
}

// StatusOf returns the code of the StatusError in err, or zero if the server has not answered.
func StatusOf(err error) int {
	if answer, ok := errors.AsType[*StatusError](err); ok {
		return answer.Code
	}
	return 0
}

// Refused reports whether err is final. After any other error the call may or
// may not have taken effect, and can be made again.
func Refused(err error) bool {
	code := StatusOf(err)
	return code != 0 && code < http.StatusInternalServerError && code != http.StatusMisdirectedRequest
}
