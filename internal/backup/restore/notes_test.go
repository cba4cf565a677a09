package restore_test

import (
	"os"
	"strings"
	"testing"

	"example.com/catena"
	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli"
)

func TestAnArchiveThatHasWaitedSaysThatItGoesOn(t *testing.T) {
	testcluster.Parallel(t)
	testcluster.InjectsFaults(t)
	s, _, archiver := archived(t, 1)
	s.KillAll()
	archiver.awaitNote("the archive waits")
	check(t, s.StartAll())
	eventually(t, "the last note is that the archive goes on", func() bool {
		return strings.HasSuffix(string(must(os.ReadFile(archiver.log))), "the archive goes on\n")
	})
}

func TestARestoreWhoseListNobodyReadsSaysWhatItHasDone(t *testing.T) {
	testcluster.Parallel(t)
	s, dir, _ := archived(t, 1)
	s.commit(catena.NewTxn("realm").Add("gold", 1))
	want, at := s.keysOf("realm"), s.lastChange("realm")
	s.commit(catena.NewTxn("realm").Add("gold", 1))

	reader, out, err := os.Pipe()
	check(t, err)
	defer out.Close()
	check(t, reader.Close())
	var notes strings.Builder
	args := []string{"restore", dir, "--partition", "realm", "--at", at, "--cluster", s.Address(), "--timeout", patience.String()}
	code := cli.Main(t.Context(), args, &cli.Console{Out: out, Err: &notes})
	if code != 1 || !strings.Contains(notes.String(), "the partition is restored, but") || s.keysOf("realm") != want {
		t.Errorf("exit code %d: %s", code, &notes)
	}
}
