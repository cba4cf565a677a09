package membership

import (
	"testing"

	"example.com/catena/internal/admin"
)

func TestALateCallIsRefusedByWayOfAnyServer(t *testing.T) {
	r := startRig(t)
	late := admin.Request{Node: "n3", Follows: must(r.admin.Status(t.Context()))(t).Version}
	check(t, r.admin.Drain(t.Context(), late.Node))
	check(t, r.admin.Undrain(t.Context(), late.Node))
	for _, address := range append([]string{r.nodes[0].address}, r.members[0].Peers...) {
		relay := admin.NewRelay(network, []string{address}, "")
		wantError(t, relay.Call(t.Context(), admin.DrainPath, late), "has changed since the command was given")
		relay.Close()
	}
}
