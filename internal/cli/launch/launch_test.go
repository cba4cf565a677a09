package launch

import (
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/catena/internal/base/text/bytesize"
)

func TestAFolderKeepsItsSettings(t *testing.T) {
	dir := t.TempDir()
	made, isNew, err := settingsFor(dir, Settings{Nodes: 1, Replicas: 1})
	if want := (Settings{1, 16, 1, 1, 1, time.Hour, 7400, false}); err != nil || !isNew || made != want {
		t.Fatalf("got %+v, %t, %v; want %+v", made, isNew, err, want)
	}
	if err := saveSettings(dir, made); err != nil {
		t.Fatal(err)
	}
	for _, given := range []Settings{{}, made, {Nodes: 1}} {
		if kept, isNew, err := settingsFor(dir, given); err != nil || isNew || kept != made {
			t.Errorf("with %+v: got %+v, %t, %v", given, kept, isNew, err)
		}
	}
	for flag, given := range map[string]Settings{
		"--nodes": {Nodes: 2}, "--shards": {Shards: 2}, "--replicas": {Replicas: 2}, "--min-copies": {MinCopies: 2},
		"--racks": {Racks: 2}, "--id-window": {IDWindow: 2}, "--port": {Port: 2},
	} {
		if _, _, err := settingsFor(dir, given); err == nil || !strings.HasPrefix(err.Error(), flag+" is 2") {
			t.Errorf("with another %s: got %v", flag, err)
		}
	}
}

func TestImpossibleSettingsLeaveNoFolder(t *testing.T) {
	for want, o := range map[string]Options{
		"lower --replicas":        {Settings: Settings{Nodes: 2}},
		"--min-copies is 4":       {Settings: Settings{MinCopies: 4}},
		"--racks is 6":            {Settings: Settings{Racks: 6}},
		"--shards is -1":          {Settings: Settings{Shards: -1}},
		"--shards is 65537":       {Settings: Settings{Shards: 65537}},
		"--node-cores is -1":      {NodeCores: -1},
		"too few ports":           {Settings: Settings{Port: 65530}},
		"128MiB each and 640MiB ": {Memory: 600 * bytesize.MiB, LeastMemory: 128 * bytesize.MiB},
	} {
		o.Dir = filepath.Join(t.TempDir(), "new")
		if _, _, err := prepare(o); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error with %q", err, want)
		}
		if _, err := os.Stat(o.Dir); err == nil {
			t.Errorf("the folder was made despite %q", want)
		}
	}
}

func TestNodesGetNoMoreCoresThanTheirMemoryAffords(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(32))
	for _, c := range []struct {
		nodeMemory  bytesize.Size
		given, want int
	}{
		{nodeMemory: 4 * bytesize.GiB, want: 10},
		{nodeMemory: 256 * bytesize.MiB, want: 4},
		{nodeMemory: 128 * bytesize.MiB, want: 2},
		{nodeMemory: 128 * bytesize.MiB, given: 16, want: 16},
	} {
		o := Options{NodeCores: c.given}
		if got := o.divideCores(5, c.nodeMemory); got != c.want {
			t.Errorf("%+v: each of 5 nodes gets %d of 32 cores", c, got)
		}
	}
}

func FuzzSettings(f *testing.F) {
	f.Add([]byte("\ufeff" + `{"format":1,"nodes":3,"shards":2,"replicas":3,"min_copies":2,"racks":3,"id_window_ns":5,"port":7400}` + "\r\n"))
	f.Add([]byte(`{"format":2}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		if s, err := parseSettings(text); err == nil && s != s.WithDefaults() {
			t.Errorf("%+v was accepted with a setting missing", s)
		}
	})
}

func TestAShellReadsACommandBackExactly(t *testing.T) {
	words := []string{"plain", "", "two words", "it's", `$HOME "x" \ * ~ #`, "`echo`; a\nb", "a=b", "größe"}
	c := Command{Args: append([]string{"printf", `%s\0`}, words...)}
	out, err := exec.Command("sh", "-c", c.String()).Output()
	if got := strings.Split(strings.TrimSuffix(string(out), "\x00"), "\x00"); err != nil || !slices.Equal(got, words) {
		t.Errorf("%s gave %q, %v", &c, got, err)
	}
}

func TestStopKillsAChildThatWillNotEnd(t *testing.T) {
	c := Command{Log: filepath.Join(t.TempDir(), "log"), Args: []string{"sh", "-c", "trap '' TERM; echo one; echo two; exec sleep 600"}}
	p, err := Start(c)
	if err != nil {
		t.Fatal(err)
	}
	for c.LogTail(1) != "two" && p.State() == nil {
		time.Sleep(time.Millisecond)
	}
	Stop(10*time.Millisecond, p)
	if got := p.State().Sys().(syscall.WaitStatus).Signal(); got != syscall.SIGKILL {
		t.Errorf("the child ended with %v", p.State())
	}
}
