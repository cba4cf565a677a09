package threads

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

const (
	slackFlag   = "-report-slack"
	deletedFlag = "-delete-the-program"
)

func init() {
	if len(os.Args) < 2 {
		return
	}
	switch os.Args[1] {
	case slackFlag:
		reportSlack()
	case deletedFlag:
		reportFileLimits()
	}
}

func reportSlack() {
	Tune()
	// This goroutine keeps the main thread, so the report is from another.
	report := make(chan string)
	go func() { report <- slack().String() }()
	fmt.Println(os.Getpid(), <-report)
	os.Exit(0)
}

// reportFileLimits prints the limit on open files before and after a Tune that cannot start the program.
func reportFileLimits() {
	var before, after unix.Rlimit
	err := errors.Join(os.Remove(os.Args[0]), unix.Getrlimit(unix.RLIMIT_NOFILE, &before))
	Tune()
	if err := errors.Join(err, unix.Getrlimit(unix.RLIMIT_NOFILE, &after)); err != nil {
		panic(err)
	}
	fmt.Println(before.Cur, after.Cur)
	os.Exit(0)
}

func TestEveryThreadGetsTheSlackUnlessOneWasSet(t *testing.T) {
	// The thread ends with the test, and its slack with it.
	runtime.LockOSThread()
	for given, want := range map[uintptr]string{uintptr(defaultSlack): timerSlack.String(), 7000: "7µs"} {
		if err := unix.Prctl(unix.PR_SET_TIMERSLACK, given, 0, 0, 0); err != nil {
			t.Skip("the system has no timer slack:", err)
		}
		child := exec.CommandContext(t.Context(), os.Args[0], slackFlag)
		out, err := child.Output()
		if err != nil {
			t.Fatal(err)
		}
		if got, want := strings.TrimSpace(string(out)), fmt.Sprint(child.Process.Pid, " ", want); got != want {
			t.Errorf("with a slack of %d ns the process and its slack are %q, want %q", given, got, want)
		}
	}
}

func TestADeletedProgramKeepsItsLimitOnOpenFiles(t *testing.T) {
	runtime.LockOSThread()
	if err := unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(defaultSlack), 0, 0, 0); err != nil {
		t.Skip("the system has no timer slack:", err)
	}
	program := filepath.Join(t.TempDir(), "program")
	script := `cp "$0" "$1" && ulimit -S -n 64 && exec "$1" ` + deletedFlag
	out, err := exec.CommandContext(t.Context(), "sh", "-c", script, os.Args[0], program).CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	if limits := strings.Fields(string(out)); len(limits) != 2 || limits[0] != limits[1] {
		t.Errorf("the limits before and after are %q", limits)
	}
}

func TestEveryThreadFollowsTheLoadAndKeepsItsNiceness(t *testing.T) {
	first, err := unix.SchedGetAttr(0, 0)
	if err != nil || first.Policy != unix.SCHED_NORMAL {
		t.Skip("the test does not run under the usual policy:", err)
	}
	busy := false
	for _, step := range []struct {
		share  float64
		policy uint32
	}{{0.4, unix.SCHED_NORMAL}, {0.5, unix.SCHED_BATCH}, {0.4, unix.SCHED_BATCH}, {0.2, unix.SCHED_NORMAL}} {
		busy = staysBusy(busy, step.share)
		setBusy(busy)
		threads, err := os.ReadDir("/proc/self/task")
		if err != nil || len(threads) < 2 {
			t.Fatalf("there are %d threads: %v", len(threads), err)
		}
		for _, thread := range threads {
			id, _ := strconv.Atoi(thread.Name())
			// An earlier test's thread may have ended just now.
			if attr, err := unix.SchedGetAttr(id, 0); err == nil && (attr.Policy != step.policy || attr.Nice != first.Nice) {
				t.Errorf("at a share of %v, thread %d has %+v", step.share, id, *attr)
			}
		}
	}
}
