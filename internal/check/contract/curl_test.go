package contract

import (
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"

	"example.com/catena/internal/check/testcluster"
	"example.com/catena/internal/cli/launch"
)

// shellStep is a shell command in a Markdown file, and the output shown after it, if any.
type shellStep struct{ command, output string }

var (
	codeBlock = regexp.MustCompile("(?ms)^```(?:sh|bash|console)\n(.*?)^```")
	// A command runs to the first line end that is neither quoted nor escaped.
	shellCommand = regexp.MustCompile(`^(?s:'[^']*'|"(?:\\.|[^"\\])*"|\\.|[^\n])*`)
	// Data commands run too, since they may prepare what a curl command needs.
	runnable = regexp.MustCompile(`^(curl|\S*catena (put|get|add|spend|delete|scan)) `)
)

// shellSteps finds the commands that talk to a cluster. Where a block has prompts, its other lines are output.
func shellSteps(markdown string) (found []shellStep) {
	for _, block := range codeBlock.FindAllStringSubmatch(markdown, -1) {
		for rest := block[1]; rest != ""; {
			line, prompted := strings.CutPrefix(rest, "$ ")
			if !runnable.MatchString(line) {
				_, rest, _ = strings.Cut(line, "\n")
				continue
			}
			s := shellStep{command: shellCommand.FindString(line)}
			if rest = line[len(s.command)+1:]; prompted {
				end := strings.Index("\n"+rest+"$ ", "\n$ ")
				s.output, rest = rest[:end], rest[end:]
			}
			found = append(found, s)
		}
	}
	return found
}

func TestStepsAreFoundInMarkdown(t *testing.T) {
	got := shellSteps("curl in prose\n```sh\ncatena up # it's ready\ncurl a \\\n b\n```\n```console\n$ curl 'x\ny'\n1\n2\n$ catena put a b c\n$ ls\nfile\n```\n")
	if want := []shellStep{{"curl a \\\n b", ""}, {"curl 'x\ny'", "1\n2\n"}, {"catena put a b c", ""}}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

// Each page gets a new cluster, as its reader would have.
func TestTheCurlExamples(t *testing.T) {
	if _, err := exec.LookPath("curl"); err != nil {
		t.Skip(err)
	}
	varying := regexp.MustCompile(`"(version|digest)":"[^"]*"`)
	defaultAddress, program := regexp.MustCompile(`(localhost|127\.0\.0\.1):7400`), regexp.MustCompile(`^\S*catena `)
	for _, page := range []string{"README.md", "docs/build/api.md", "docs/build/http.md"} {
		t.Run(page, func(t *testing.T) {
			all := shellSteps(readText(t, "../../../"+page))
			if !slices.ContainsFunc(all, func(s shellStep) bool { return strings.HasPrefix(s.command, "curl ") }) {
				t.Fatal("the page has no curl command")
			}
			node := testcluster.New(t, testcluster.Options{Settings: launch.Settings{Nodes: 3, Shards: 4}}).Nodes()[0].Address
			for _, s := range all {
				script := program.ReplaceAllLiteralString(defaultAddress.ReplaceAllString(s.command, node), `"$CATENA" `)
				cmd := exec.CommandContext(t.Context(), "sh", "-c", script)
				cmd.Env = append(cmd.Environ(), "CATENA="+testcluster.Binary(t), "CATENA_CLUSTER="+node, "no_proxy=*")
				var messages strings.Builder
				cmd.Stderr = &messages
				out, err := cmd.Output()
				got, isCurl := string(out), strings.HasPrefix(script, "curl ")
				if !isCurl {
					got += messages.String()
				}
				switch {
				case s.output != "" && varying.ReplaceAllString(got, "$1") == varying.ReplaceAllString(s.output, "$1"):
				case s.output == "" && err == nil && (!isCurl || strings.Contains(got, `"outcome":"APPLIED"`)):
				default:
					t.Errorf("%s\nprinted %s%v\nwant %s", s.command, got, err, s.output)
				}
			}
		})
	}
}
