package main

import (
	"debug/buildinfo"
	"debug/elf"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"example.com/catena/internal/base/net/certs"
	"example.com/catena/internal/base/net/transport"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

// tool runs a program that must succeed in dir, with more environment variables.
func (s shell) tool(dir string, env []string, program string, args ...string) string {
	s.Helper()
	// Not s.ctx: a build with a cold cache may outlast it.
	cmd := exec.CommandContext(s.Context(), program, args...)
	cmd.Dir, cmd.Env = dir, append(os.Environ(), env...)
	out, err := cmd.CombinedOutput()
	if err != nil {
		s.Fatalf("%s %q: %v\n%s", program, args, err, out)
	}
	return string(out)
}

// checkLinks demands that the manual in a folder has every file that it links to.
func (s shell) checkLinks(dir string) {
	pages, err := filepath.Glob(filepath.Join(dir, "docs", "*", "*.md"))
	s.must(err)
	link := regexp.MustCompile(`\B\[[^\]]*\]\(([\w./-]+)[#)]`)
	for _, page := range append(pages, filepath.Join(dir, "docs", "README.md"), filepath.Join(dir, "README.md"), filepath.Join(dir, "CHANGELOG.md")) {
		for _, found := range link.FindAllStringSubmatch(s.contents(page), -1) {
			if _, err := os.Stat(filepath.Join(filepath.Dir(page), found[1])); err != nil {
				s.Errorf("a link in %s: %v", filepath.Base(page), err)
			}
		}
	}
}

func TestInstalledProgramsRunOutsideTheCheckout(t *testing.T) {
	testcluster.Long(t)
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has static programs")
	}
	s, dir := newShell(t, ""), t.TempDir()
	s.tool("../..", []string{"GOBIN=" + dir}, "go", "install", "./cmd/catena")
	s.tool(".", nil, "../../scripts/release.sh", dir, "linux/"+runtime.GOARCH)
	name := "catena-linux-" + runtime.GOARCH
	s.tool(dir, nil, "sha256sum", "--check", "SHA256SUMS")
	s.tool(dir, nil, "tar", "-xzf", name+".tar.gz")
	for _, file := range []string{"README.md", "docs/build/api.md", "proto/catena/v1/catena.proto", "deploy/dashboard.json"} {
		if s.contents(filepath.Join(dir, name, file)) != s.contents("../../"+file) {
			t.Errorf("the release has another %s", file)
		}
	}
	s.checkLinks(filepath.Join(dir, name))
	released := filepath.Join(dir, name, "catena")
	program, err := elf.Open(released)
	s.must(err)
	defer program.Close()
	if slices.ContainsFunc(program.Progs, func(p *elf.Prog) bool { return p.Type == elf.PT_INTERP }) {
		t.Error("the release is not static")
	}

	for _, binary := range []string{filepath.Join(dir, "catena"), released} {
		s = newShell(t, "")
		if version := s.tool(dir, nil, binary, "version"); !strings.HasPrefix(version, "catena ") || !strings.Contains(version, runtime.Version()) {
			t.Errorf("the version is %q", version)
		}
		up := exec.CommandContext(s.ctx, binary, "up", "--tls", "--nodes", "3")
		up.Dir = t.TempDir()
		port := freePorts(t, 6)
		up.Env = []string{"CATENA_SHARDS=2", "CATENA_MEMORY=768MiB", "CATENA_PORT=" + strconv.Itoa(port)}
		running := s.start(up)
		running.await("ready: 2 shards")
		s.cluster = launch.Loopback(port)
		load := startLoad(s.as(certs.Local(filepath.Join(up.Dir, "catena-data", "certs")), transport.Admin))
		load.audit()
		running.signal(syscall.SIGTERM)
		running.exits(0)
	}
}

const outsideProgram = `package main

import (
	"context"
	"fmt"
	"log"
	"os"

	"example.com/catena"
)

func main() {
	network, err := catena.TLS(os.Args[2], os.Args[3], os.Args[4])
	if err != nil {
		log.Fatal(err)
	}
	client, err := catena.NewClient(os.Args[1], &catena.Options{Network: network})
	if err != nil {
		log.Fatal(err)
	}
	result, err := client.Commit(context.Background(), catena.NewTxn("realm").Add("gold", 7))
	fmt.Println(result.Counters, err)
}
`

func TestAnotherModuleImportsOnlyTheClient(t *testing.T) {
	testcluster.Parallel(t)
	s, dir := newShell(t, ""), t.TempDir()
	checkout, err := filepath.Abs("../..")
	s.must(err)
	s.must(os.WriteFile(filepath.Join(dir, "main.go"), []byte(outsideProgram), 0o600))
	s.must(os.WriteFile(filepath.Join(dir, "go.sum"), []byte(s.contents("../../go.sum")), 0o600))
	s.tool(dir, nil, "go", "mod", "init", "game.example/server")
	s.tool(dir, nil, "go", "mod", "edit", "-require=example.com/catena@v0.0.0", "-replace=example.com/catena="+checkout)
	s.tool(dir, nil, "go", "build", "-mod=mod", "-o", "server")

	info, err := buildinfo.ReadFile(filepath.Join(dir, "server"))
	s.must(err)
	for _, module := range info.Deps {
		if strings.Contains(module.Path, "pebble") || strings.Contains(module.Path, "raft") {
			t.Errorf("the program links %s", module.Path)
		}
	}
	c := tlsCluster(t)
	n := c.Certs().Network(transport.Writer)
	if out := s.tool(dir, nil, "./server", c.Address(), n.CA, n.Cert, n.Key); out != "[7] <nil>\n" {
		t.Errorf("the program printed %q", out)
	}
}

func TestCompletion(t *testing.T) {
	testcluster.Parallel(t)
	s := newShell(t, "")
	s.prints("complete -o default -C catena catena\n", "completion", "bash")
	for line, want := range map[string]string{
		"catena dr": "drain", "catena certs i": "issue", "catena node --memb": "--membership", "catena completion z": "zsh",
	} {
		if got := s.tool(".", []string{"COMP_LINE=" + line}, testcluster.Binary(t)); got != want+"\n" {
			t.Errorf("%q is completed with %q, want %q", line, got, want)
		}
	}
}
