// Package manual keeps the manual true to the repository: its generated pages current, and its links whole. Only tests import it.
package manual

import (
	"flag"
	"os"
	"slices"
	"strings"
	"testing"
)

var write = flag.Bool("write-references", false, "write the manual's generated pages instead of checking them")

// Generated demands that the page at path has this text, or writes it there under -write-references.
func Generated(t testing.TB, path, text string) {
	t.Helper()
	text = "<!-- Written by scripts/references.sh. Change the help texts in the code, and not this page. -->\n" + text
	if *write {
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	stored, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	if string(stored) != text {
		t.Errorf("%s is out of date; run scripts/references.sh\nIt lacks:\n%s\nIt should not have:\n%s",
			path, linesOnlyIn(text, string(stored)), linesOnlyIn(string(stored), text))
	}
}

func linesOnlyIn(text, other string) string {
	others := strings.Split(other, "\n")
	return strings.Join(slices.DeleteFunc(strings.Split(text, "\n"), func(line string) bool { return slices.Contains(others, line) }), "\n")
}

// Row returns a row of a Markdown table.
func Row(cells ...string) string {
	var row strings.Builder
	for _, cell := range cells {
		row.WriteString("| " + strings.ReplaceAll(cell, "|", `\|`) + " ")
	}
	return row.String() + "|\n"
}
