package seeds

import (
	"testing"

	"example.com/catena/internal/base/net/transport"
)

func TestAVersionOfIPThatNobodyListensOnIsNotSilent(t *testing.T) {
	at := func(ip string) transport.Endpoint { return transport.Endpoint{Address: "all:1", IP: ip} }
	answers := tally{{Endpoint: at("[::1]:1")}, {Endpoint: at("127.0.0.1:1"), cluster: "ours"}, {Endpoint: at("127.0.0.2:1")}}
	if silent := answers.silent().String(); silent != "all:1 (127.0.0.2:1)" || !answers.mostAre(answer.named) {
		t.Fatalf("the name does not count, or the silent ones are %s", silent)
	}
}
