package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/catena"
	"example.com/catena/internal/check/testcluster"
)

func TestImportReplacesAValueOnlyIfTold(t *testing.T) {
	testcluster.Parallel(t)
	_, s := smallCluster(t, 3)
	const lines = `{"partition":"p","key":"alice/sword","value":"steel"}
{"partition":"p","key":"gold","counter":"5"}
{"partition":"p","key":"name","value":"Zoë"}
{"partition":"p","key":"zero","value":""}
`
	s.ok("add", "p", "gold", "70")
	s.ok("put", "p", "name", "Zoë")
	s.ok("add", "p", "zero", "0")
	before := s.export()
	s.with(lines).fails(refused, `nothing was imported: line 2: the key "gold" of partition "p" exists with another value, and so do 1 more`, "import")
	s.holds(before)

	s.with(lines).prints("imported 4 keys\n", "import", "--overwrite")
	s.holds(lines)

	// An interrupted import has left some keys, whose versions a rerun must not touch.
	s.ok("delete", "p", "gold")
	kept := s.ok("scan", "p", "name", "--json")
	s.with(`{"partition":"p","key":"name","value":"overruled"}`+"\n"+lines).prints("imported 4 keys\n", "import")
	s.holds(lines)
	s.prints(kept, "scan", "p", "name", "--json")
}

func TestAnExpiredLineReplacesNoValue(t *testing.T) {
	testcluster.Parallel(t)
	_, s := smallCluster(t, 3)
	const lines = `{"partition":"p","key":"bought","value":"steel","expires_at_ms":"1500000000000"}
{"partition":"p","key":"gold","counter":"5","expires_at_ms":"1500000000000"}
{"partition":"p","key":"name","value":"Zoë"}
`
	s.ok("put", "p", "bought", "steel")
	s.ok("add", "p", "gold", "70")
	want := s.export() + `{"partition":"p","key":"name","value":"Zoë"}` + "\n"
	for _, command := range [][]string{{"import", "--overwrite"}, {"import"}} {
		s.with(lines).prints("imported 1 keys\n", command...)
		s.holds(want)
		s.ok("delete", "p", "name")
	}
}

func TestImportComparesWithValuesThatFillSeveralReplies(t *testing.T) {
	testcluster.Parallel(t)
	_, s := smallCluster(t, 3)
	var lines strings.Builder
	for i := range 3 {
		s.with(strings.Repeat("v", catena.MaxValueSize)).ok("put", "p", fmt.Sprint(i), "--file", "-")
		fmt.Fprintf(&lines, `{"partition":"p","key":"%d","value":"v"}`+"\n", i)
	}
	s.with(lines.String()).fails(refused, "and so do 2 more", "import")
}

// export returns the content of an export to a file.
func (s shell) export() string {
	s.Helper()
	file := filepath.Join(s.TempDir(), "export.jsonl")
	s.ok("export", "--no-ids", file)
	content, err := os.ReadFile(file)
	s.must(err)
	return string(content)
}

func (s shell) holds(lines string) {
	s.Helper()
	if got := s.export(); got != lines {
		s.Errorf("the cluster holds %q, want %q", got, lines)
	}
}
