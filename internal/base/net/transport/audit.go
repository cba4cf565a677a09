package transport

import (
	"context"
	"log/slog"
	"net/http"
)

// AuditLevel is that of the lines which say who made a call. A server's log leaves none of them out.
const AuditLevel = slog.LevelInfo + 2

// Audit logs that the caller makes a call. details are keys and values, as for slog.
func (c *Caller) Audit(call string, details ...any) {
	slog.Log(context.Background(), AuditLevel, call, append([]any{"certificate", c.Name, "from", c.From}, details...)...)
}

type auditedKey struct{}

// Audit is Caller.Audit for the goroutine of a request's handler, which calls it before it acts.
func Audit(ctx context.Context, call string, details ...any) {
	Audited(ctx)
	new(CallerOf(ctx)).Audit(call, details...)
}

// Audited says that a request needs no line of its own.
func Audited(ctx context.Context) {
	if audited, ok := ctx.Value(auditedKey{}).(*bool); ok {
		*audited = true
	}
}

// auditOperators logs each request on an operator's path whose handler has not said more about it.
func auditOperators(h http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if roleFor(r) != Admin {
			h.ServeHTTP(w, r)
			return
		}
		audited := false
		defer func() {
			if !audited {
				Audit(r.Context(), "request", "method", r.Method, "path", r.RequestURI[:min(len(r.RequestURI), 256)])
			}
		}()
		h.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), auditedKey{}, &audited)))
	})
}
