package load

import (
	"context"
	"io"
	"net/http"
	"testing"

	"github.com/zeebo/xxh3"

	"example.com/catena/internal/backup/format"
	"example.com/catena/internal/backup/target"
)

func TestAReplayAsksAgainOnlyForTheSectionThatHasFailed(t *testing.T) {
	var asked [2]int
	empty := format.Section{XXH3: xxh3.Hash(nil)}
	j := &ReplayJob{Sections: []format.Section{empty, empty}, Links: make([]target.Link, 2)}
	_, err := j.Run(t.Context(), func(i int) format.Opener {
		return func(context.Context) (io.ReadCloser, error) {
			if asked[i]++; i == 1 && asked[i] == 1 {
				return nil, io.ErrUnexpectedEOF
			}
			return http.NoBody, nil
		}
	}, nil)
	if err != nil || asked != [2]int{1, 2} {
		t.Errorf("the sections were asked for %v times: %v", asked, err)
	}
}
