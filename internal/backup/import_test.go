package backup_test

import (
	"errors"
	"io"
	"strings"
	"testing"

	"example.com/catena"
	"example.com/catena/internal/backup/jsonl"
	"example.com/catena/internal/cli/launch"
)

// rereads calls back each time that its reader starts again.
type rereads struct {
	io.ReadSeeker
	again func()
}

func (r rereads) Seek(offset int64, whence int) (int64, error) {
	r.again()
	return r.ReadSeeker.Seek(offset, whence)
}

func TestImportKeepsWhatAWriterPutsAfterTheComparison(t *testing.T) {
	s := start(t, launch.Settings{Nodes: 3, Shards: 1})
	for partition, written := range map[string]int64{"same": 5, "other": 70} {
		passes := 0
		in := rereads{strings.NewReader(`{"key":"a","counter":1}` + "\n" + `{"key":"gold","counter":5}`), func() {
			if passes++; passes == 2 {
				s.commit(catena.NewTxn(partition).SetCounter("gold", written))
			}
		}}
		_, err := jsonl.Import(t.Context(), s.client, in, jsonl.ImportOptions{Into: partition, Progress: io.Discard})
		_, clash := errors.AsType[*jsonl.ClashError](err)
		values := must(s.client.Read(t.Context(), catena.NewQuery(partition).Get("a", "gold"))).Values
		if clash != (written != 5) || values[0].Exists() == clash || values[1].Counter != written {
			t.Errorf("after a writer put %d: %v, and the values %+v", written, err, values)
		}
	}
}
