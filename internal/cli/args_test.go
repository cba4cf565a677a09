package cli

import (
	"slices"
	"strings"
	"testing"

	"github.com/alecthomas/kong"

	"example.com/catena/internal/base/text/shell"
)

func TestNegativeNumbersAreArguments(t *testing.T) {
	model := kong.Must(new(commands)).Model
	for given, want := range map[string]string{
		"add p k 5 --min -3":             "add p k 5 --min -3",
		"add p k -5":                     "add p k -- -5",
		"add p k -5 --min -3 --id=x":     "add p k --min -3 --id=x -- -5",
		"add --id -7 p -1 -5 -h":         "add --id -7 p -h -- -1 -5",
		"delete p --prefix -1":           "delete p --prefix -- -1",
		"put p -1 value --id x":          "put p --id x -- -1 value",
		"put p -1 -- --id":               "put p -- -1 --id",
		"put --file - -- -partition key": "put --file - -- -partition key",
	} {
		if got := allowNegativeNumbers(model, strings.Fields(given)); !slices.Equal(got, strings.Fields(want)) {
			t.Errorf("%q became %q, want %q", given, got, want)
		}
	}
}

func TestPrintableKeepsAValueInItsColumn(t *testing.T) {
	for text, want := range map[string]string{
		"long sword": "long sword", "größe": "größe", "": "",
		"a\tb\n": `"a\tb\n"`, "\x1b[2J": `"\x1b[2J"`, "\xff": `"\xff"`, `"quoted"`: `"\"quoted\""`,
	} {
		if got := shell.Printable(text); got != want {
			t.Errorf("%q is shown as %s, want %s", text, got, want)
		}
	}
}
