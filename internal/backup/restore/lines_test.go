package restore_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.com/catena"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
	"example.com/catena/internal/storage/store/record"
)

func TestExportAndImport(t *testing.T) {
	testcluster.Parallel(t)
	testcluster.InjectsFaults(t)
	old := start(t, launch.Settings{Nodes: 3, Shards: 4})
	old.commit(catena.NewTxn("forms").SetCounter("least", math.MinInt64).Put("empty", nil).
		Put("text", []byte("é <\"\n\x00")).Put("\xff", []byte{0xfe, 1}))
	old.commit(catena.NewTxn("forms2").Put("largest", make([]byte, 4<<20)))
	old.commit(catena.NewTxn("\xff").SetCounter("k", 0))
	const forms = `{"partition":"forms","key":"empty","value":""}
{"partition":"forms","key":"least","counter":"-9223372036854775808"}
{"partition":"forms","key":"text","value":"é <\"\n\u0000"}
{"partition":"forms","key_bytes":"/w==","value_bytes":"/gE="}
`
	if got := old.export("--partition", "forms", "--no-ids"); got != forms {
		t.Errorf("got\n%swant\n%s", got, forms)
	}
	fill(old, 20)
	stop := market(t, old)
	file := filepath.Join(t.TempDir(), "busy.jsonl")
	old.run("export", file)
	stop()
	old.refuses("exists already", "export", file)
	old.KillAll()

	s := start(t, launch.Settings{Nodes: 3, Shards: 3})
	var notes strings.Builder
	if _, code := s.command(forms+"\n"+`{"partition":"p","key":"k"}`, &notes, "import"); code != 8 || !strings.Contains(notes.String(), "line 6: ") {
		t.Errorf("exit code %d: %s", code, &notes)
	}
	if got := s.run("export"); got != "" {
		t.Errorf("a file with a bad line left %s", got)
	}
	s.run("import", file)
	audit(t, s)
	sorted := func(text string) []string { return slices.Sorted(strings.Lines(text)) }
	if got, want := sorted(s.export()), sorted(string(must(os.ReadFile(file)))); !slices.Equal(slices.DeleteFunc(got, func(line string) bool {
		// The import's own commits have IDs too.
		_, imported := slices.BinarySearch(want, line)
		return !imported && strings.Contains(line, `"id_bytes"`)
	}), want) {
		t.Errorf("the %d lines differ from the %d that were imported", len(got), len(want))
	}

	// Of many lines for one key, in several transactions, the last counts.
	lines := forms + strings.Repeat(`{"key":"k","counter":1}`+"\n", 2500) + `{"key":"k","counter":2}`
	if _, code := s.command(lines, io.Discard, "import", "--partition", "copy"); code != 0 {
		t.Fatalf("exit code %d", code)
	}
	want := strings.ReplaceAll(forms, "forms", "copy") + `{"partition":"copy","key":"k","counter":"2"}` + "\n"
	if got := s.export("--partition", "copy", "--no-ids"); !slices.Equal(sorted(got), sorted(want)) {
		t.Errorf("got\n%swant\n%s", got, want)
	}
}

// export returns the content of an export to a file.
func (s *site) export(flags ...string) string {
	file := filepath.Join(s.t.TempDir(), "export.jsonl")
	s.run(append([]string{"export", file}, flags...)...)
	return string(must(os.ReadFile(file)))
}

// sortedExport is for a comparison, since each replica has its expiring IDs in an order of its own.
// It leaves out the edge of the ID window, which each shard moves by itself.
func (s *site) sortedExport() string {
	return strings.Join(slices.DeleteFunc(slices.Sorted(strings.Lines(s.export())), func(text string) bool {
		var line struct {
			Partition string
			ID        []byte `json:"id_bytes"`
		}
		check(s.t, json.Unmarshal([]byte(text), &line))
		return bytes.Equal(line.ID, record.MarkerBefore([]byte(line.Partition), 1, 0).Key) || bytes.Equal(line.ID, new(sha256.Sum256([]byte("the expired IDs of any partition")))[:])
	}), "")
}

func TestImportTakesOnlyAWholeStream(t *testing.T) {
	testcluster.Parallel(t)
	s := start(t, launch.Settings{Nodes: 3, Shards: 1})
	s.commit(catena.NewTxn("p").Add("a", 1).Add("b", 2).Add("c", 3))
	lines := slices.Collect(strings.Lines(s.run("export")))
	for count := range len(lines) + 1 {
		want := exitInvalid
		if count == len(lines) {
			want = 0
		}
		if got := s.export("--partition", "copy"); got != "" {
			t.Fatalf("a broken stream left %s", got)
		}
		if out, code := s.command(strings.Join(lines[:count], ""), io.Discard, "import", "--partition", "copy"); code != want {
			t.Errorf("%d of %d lines gave exit code %d and %q", count, len(lines), code, out)
		}
	}
	if got, want := strings.Join(strings.Fields(strings.Join(lines, "")), ""), strings.ReplaceAll(s.export("--partition", "p"), "\n", ""); got != want {
		t.Errorf("but for its white space the stream is %s, and the file %s", got, want)
	}
	if got, want := s.export("--partition", "copy", "--no-ids"), strings.ReplaceAll(s.export("--partition", "p", "--no-ids"), `"p"`, `"copy"`); got != want || len(lines) != 4 {
		t.Errorf("a stream of %d lines left %s, want %s", len(lines), got, want)
	}
	empty := filepath.Join(t.TempDir(), "empty.jsonl")
	s.run("export", empty, "--partition", "none")
	s.run("import", empty)
}

const exitInvalid = 8

func TestOverwriteLeavesEqualKeysAlone(t *testing.T) {
	testcluster.Parallel(t)
	s := start(t, launch.Settings{Nodes: 3, Shards: 1})
	version := s.commit(catena.NewTxn("p").Add("equal", 1).Add("other", 1)).Version
	lines := `{"key":"equal","counter":1}` + "\n" + `{"key":"other","counter":2}` + "\n" + `{"key":"new","counter":3}`
	if _, code := s.command(lines, io.Discard, "import", "--partition", "p", "--overwrite"); code != 0 {
		t.Fatalf("exit code %d", code)
	}
	values := must(s.client.Read(t.Context(), catena.NewQuery("p").Get("equal", "other", "new"))).Values
	if values[0].Version != version || values[1].Counter != 2 || values[2].Counter != 3 {
		t.Errorf("the keys, of version %d before, are %+v", version, values)
	}
}
