package gateway

import (
	"errors"
	"net/http"
	"slices"
	"time"

	"example.com/catena"
)

// proxyHeaders show that something between the caller and this node may send a request more than once.
// A counter that says "first try" is no exception, since tries may run side by side.
var proxyHeaders = []string{"Via", "Forwarded", "X-Forwarded-For", "X-Envoy-Attempt-Count", "Grpc-Previous-Rpc-Attempts"}

func isProxied(r *http.Request) bool {
	return slices.ContainsFunc(proxyHeaders, func(name string) bool { return r.Header[name] != nil })
}

const otherTries = "a proxy may have sent this write more than once, and this try got: "

// doubt returns what the caller may be told of a write that failed with err. This node knows
// only its own try, so behind a proxy it cannot say that the write has had no effect, or offer it another beginning. The reason stays.
func (c *claim) doubt(err error) error {
	if !c.proxied {
		return err
	}
	e, ok := errors.AsType[*catena.Error](err)
	if !ok || e.Outcome != catena.Retryable && e.BeginAt.IsZero() {
		return err
	}
	doubted := *e
	if doubted.BeginAt, doubted.Message = (time.Time{}), otherTries+e.Error(); e.Outcome == catena.Retryable {
		doubted.Outcome = catena.Unknown
	}
	return &doubted
}
