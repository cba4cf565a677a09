package catena

import (
	"os/exec"
	"regexp"
	"testing"
)

func TestTheClientLinksNoServerLibrary(t *testing.T) {
	packages, err := exec.CommandContext(t.Context(), "go", "list", "-deps", ".").Output()
	if err != nil {
		t.Fatal(err)
	}
	if found := regexp.MustCompile(`.*(pebble|raft|protobuf|connectrpc|prometheus).*`).Find(packages); found != nil {
		t.Fatalf("the client depends on %s", found)
	}
}
