package restore_test

import (
	"strings"
	"testing"

	"example.com/catena"
	"example.com/catena/internal/backup/restore"
	"example.com/catena/internal/check/testcluster"
)

func TestAStandbyThatOpensAfterTheInquiryKeepsItsPlace(t *testing.T) {
	testcluster.Parallel(t)
	old, dir, archiver := archived(t, 1)
	first := newSite(t)
	first.follow(dir)
	old.run("freeze")
	archiver.stop()
	cede := restore.InquireAfter(t, first.heads())
	first.run("promote", dir)
	first.commit(catena.NewTxn("p").Add("gold", 1))
	if err := cede(); err == nil || !strings.Contains(err.Error(), "takes writes") {
		t.Fatalf("the standby has opened, and the other promotion gets %v", err)
	}
	first.commit(catena.NewTxn("p").Add("gold", 1))
}
