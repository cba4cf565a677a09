package transport

import "net/http"

// The paths of health checks. A load balancer's probe has no certificate, and often no TLS, so these need neither.
const (
	HealthPath     = "/healthz"
	ReadyPath      = "/readyz"
	grpcHealthPath = "/grpc.health.v1.Health/Check"
)

func isProbe(r *http.Request) bool {
	path := r.URL.EscapedPath()
	return path == HealthPath || path == ReadyPath || path == grpcHealthPath
}

// tlsHandshake is the first byte of a caller that speaks TLS.
const tlsHandshake = 22
