package threads

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

const childFlag = "-report-slack"

func init() {
	if len(os.Args) < 2 || os.Args[1] != childFlag {
		return
	}
	Tune()
	// This goroutine keeps the main thread, so the report is from another.
	report := make(chan string)
	go func() { report <- slack().String() }()
	fmt.Println(os.Getpid(), <-report)
	os.Exit(0)
}

func TestEveryThreadGetsTheSlackUnlessOneWasSet(t *testing.T) {
	// The thread ends with the test, and its slack with it.
	runtime.LockOSThread()
	for given, want := range map[uintptr]string{uintptr(defaultSlack): timerSlack.String(), 7000: "7µs"} {
		if err := unix.Prctl(unix.PR_SET_TIMERSLACK, given, 0, 0, 0); err != nil {
			t.Skip("the system has no timer slack:", err)
		}
		child := exec.CommandContext(t.Context(), os.Args[0], childFlag)
		out, err := child.Output()
		if err != nil {
			t.Fatal(err)
		}
		if got, want := strings.TrimSpace(string(out)), fmt.Sprint(child.Process.Pid, " ", want); got != want {
			t.Errorf("with a slack of %d ns the process and its slack are %q, want %q", given, got, want)
		}
	}
}
