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

func TestTheClientBuildsForWindows(t *testing.T) {
	build := exec.Command("go", "build", ".")
	build.Env = append(build.Environ(), "GOOS=windows", "GOARCH=amd64", "CGO_ENABLED=0")
	if out, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
}
