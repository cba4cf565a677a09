package testcluster

import (
	"context"
	"errors"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

var injectingFaults marks

// InjectsFaults gives the later clusters of a test and its subtests the product's own failure detector.
func InjectsFaults(t testing.TB) { injectingFaults.add(t) }

// New starts a cluster for a test, and fills in o.Binary and o.Dir if they are
// empty. When the test ends it closes the cluster, fails the test if a process
// has crashed, and shows the logs if the test has failed.
//
// It waits for a turn, unless the test has one. The cluster has PatientService, unless the test has called
// InjectsFaults, or could inject some through a program or commands of its own.
func New(t testing.TB, o Options) *Cluster {
	t.Helper()
	TakeCores(t, 1)
	calm := !injectingFaults.has(t) && o.Binary == "" && o.Prepare == nil && !slices.Contains(o.MemberFlags, PatientService[0])
	if calm {
		o.MemberFlags = slices.Concat(PatientService, o.MemberFlags)
	}
	if o.Binary == "" {
		o.Binary = Binary(t)
	}
	if o.Dir == "" {
		o.Dir = t.TempDir()
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	c, err := Start(ctx, o)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if calm && slices.ContainsFunc(c.All(), (*Process).wasHarmed) {
			t.Error("the test has stopped or paused a process, so it must begin with testcluster.InjectsFaults")
		}
		c.Close()
		if err := c.Crashed(); err != nil {
			t.Error(err)
		}
		if t.Failed() {
			for _, p := range c.All() {
				t.Logf("the log of %s ends with:\n%s", p.Name, p.LogTail(20))
			}
		}
	})
	return c
}

// Binary is Build for a test. The package's TestMain must defer RemoveBuilds.
func Binary(t testing.TB, tags ...string) string {
	t.Helper()
	path, err := Build(tags...)
	if err = errors.Join(err, openSources()); err != nil {
		t.Fatal(err)
	}
	return path
}

// `go test` reuses a result until something that the test itself opened has
// changed, and does not see what the compiler read. So this opens the sources' folders.
var openSources = sync.OnceValue(func() error {
	dirs, err := goCommand("list", "-deps", "-f", "{{if and .Module .Module.Main}}{{.Dir}}\n{{end}}", program)
	for dir := range strings.SplitSeq(dirs, "\n") {
		_, _ = os.ReadDir(dir)
	}
	return err
})
