package monitor_test

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"strings"

	"connectrpc.com/connect"
	"connectrpc.com/grpchealth"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"example.com/catena/api"
	"example.com/catena/internal/admin/monitor"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/check/testcluster"
)

// A request and a response of gRPC's health service have one field each, and so the encoding of these.
type (
	serviceName   = wrapperspb.StringValue
	servingStatus = wrapperspb.Int32Value
)

const healthService = "/grpc.health.v1.Health/"

// prober speaks only HTTP/1.1, or only HTTP/2.
func (r *rig) prober(config *tls.Config, multiplexed bool) *http.Client {
	protocols := new(http.Protocols)
	protocols.SetHTTP1(!multiplexed)
	protocols.SetHTTP2(multiplexed)
	protocols.SetUnencryptedHTTP2(multiplexed)
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: config.Clone(), Protocols: protocols}}
	r.Cleanup(client.CloseIdleConnections)
	return client
}

func (r *rig) readersTLS() *tls.Config {
	config, err := r.Certs().Network(transport.Reader).ClientConfig("127.0.0.1")
	r.must(err)
	return config
}

// probe makes every kind of health check with no certificate, over TLS and without it.
func (r *rig) probe(p *testcluster.Process, wantReady string, want grpchealth.Status) {
	config := r.readersTLS()
	config.GetClientCertificate = nil
	for scheme, refusal := range map[string]string{"http://": "400 Bad Request", "https://": "403 Forbidden"} {
		for _, multiplexed := range []bool{false, true} {
			client := r.prober(config, multiplexed)
			get := func(path string) string { return fetchURL(client, scheme+p.Address+path) }
			r.await(func() string { return get(monitor.HealthPath) }, "200 OK")
			r.await(func() string { return get(monitor.ReadyPath) }, wantReady)
			for _, path := range []string{"/", "/metrics", "/v1/status", "/v1/cluster", "/v1/read", "/v1/client", "/debug/pprof/", "/internal/3/link", "/healthz/../v1/map", healthService + "Watch"} {
				if got := get(path); !strings.HasPrefix(got, refusal) {
					r.Errorf("%s%s%s with no certificate got %.200q", scheme, p.Name, path, got)
				}
			}
		}
		check := connect.NewClient[serviceName, servingStatus](r.prober(config, true), scheme+p.Address+healthService+"Check", connect.WithGRPC())
		for service, want := range map[string]any{"": want, api.CatenaName: want, "liveness": grpchealth.StatusServing, "other": connect.CodeNotFound} {
			r.await(func() string {
				response, err := check.CallUnary(r.ctx, connect.NewRequest(&serviceName{Value: service}))
				if err != nil {
					return fmt.Sprint("got ", err)
				}
				return fmt.Sprint("got ", grpchealth.Status(response.Msg.Value))
			}, fmt.Sprint("got ", want))
		}
	}
}

// watch follows a process's health, and returns a function that waits for a status.
func (r *rig) watch(p *testcluster.Process) func(grpchealth.Status) {
	client := connect.NewClient[serviceName, servingStatus](r.prober(r.readersTLS(), true), "https://"+p.Address+healthService+"Watch", connect.WithGRPC())
	stream, err := client.CallServerStream(r.ctx, connect.NewRequest(new(serviceName)))
	r.must(err)
	return func(want grpchealth.Status) {
		for stream.Receive() {
			if grpchealth.Status(stream.Msg().Value) == want {
				return
			}
		}
		r.Fatalf("a watcher never heard that %s is %v: %v", p.Name, want, stream.Err())
	}
}
