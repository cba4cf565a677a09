package testcluster

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
)

const program = "example.com/catena/cmd/catena"

var builds = struct {
	sync.Mutex
	pathByTags map[string]string
}{pathByTags: map[string]string{}}

// Build compiles the catena program with the build tags, once, and returns its
// path. The working directory must be inside the module. Call RemoveBuilds
// before the process ends.
func Build(tags ...string) (string, error) {
	joined := strings.Join(tags, ",")
	builds.Lock()
	defer builds.Unlock()
	if path, ok := builds.pathByTags[joined]; ok {
		return path, nil
	}
	dir, err := os.MkdirTemp("", "catena-build-")
	if err != nil {
		return "", err
	}
	path := filepath.Join(dir, "catena")
	// Unlike `go build`, `go run` keeps the linked program in its cache, so all packages share one. It runs `cp PROGRAM path`.
	if _, err := goCommand("run", "-buildvcs=false", fmt.Sprint("-race=", DetectsRaces()), "-tags", joined, "-exec", "cp", program, path); err != nil {
		_ = os.RemoveAll(dir)
		return "", err
	}
	builds.pathByTags[joined] = path
	return path, nil
}

// RemoveBuilds deletes what Build has made.
func RemoveBuilds() {
	builds.Lock()
	defer builds.Unlock()
	for _, path := range builds.pathByTags {
		_ = os.RemoveAll(filepath.Dir(path))
	}
	clear(builds.pathByTags)
}

func goCommand(args ...string) (string, error) {
	cmd := exec.Command("go", args...)
	var messages strings.Builder
	cmd.Stderr = &messages
	out, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("go %s: %w\n%s", args[0], err, &messages)
	}
	return string(out), nil
}
