package cli

import (
	"cmp"
	"slices"
	"strings"
	"testing"

	"github.com/alecthomas/kong"

	"example.com/catena/internal/check/manual"
)

const referenceOpening = "# Commands and flags\n\n" +
	"`catena COMMAND --help` prints the same texts. [The command line](command-line.md) explains values, variables and exit codes. " +
	"A flag with a * can also come from a variable.\n"

func TestTheReferenceOfCommandsIsCurrent(t *testing.T) {
	leaves := newParser(t.Context(), &Console{}).Model.Leaves(true)
	// A flag is listed once if many commands have it alike, and in full for each of the others.
	users := map[string]int{}
	for _, command := range leaves {
		for _, row := range flagRows(command) {
			users[row]++
		}
	}
	var shared []string
	for _, command := range leaves {
		for _, row := range flagRows(command) {
			if users[row] > 2 && !slices.Contains(shared, row) {
				shared = append(shared, row)
			}
		}
	}
	page, group := referenceOpening+"\n## Shared flags\n"+flagTable(shared), ""
	for _, command := range leaves {
		if title := cmp.Or(command.ClosestGroup(), &kong.Group{Title: "Others"}).Title; title != group {
			page, group = page+"\n## "+title+"\n", title
		}
		page += describeCommand(command, shared)
	}
	manual.Generated(t, "../../docs/reference/commands.md", page)
}

func describeCommand(command *kong.Node, shared []string) string {
	var own, names []string
	for _, argument := range command.Positional {
		name := strings.ToUpper(argument.Name)
		if !argument.Required {
			name = "[" + name + "]"
		}
		own = append(own, manual.Row("`"+name+"`", "", argument.Help))
	}
	for _, row := range flagRows(command) {
		if slices.Contains(shared, row) {
			names = append(names, "`"+strings.Split(row, "`")[1]+"`")
		} else {
			own = append(own, row)
		}
	}
	text := "\n### catena " + command.Path() + "\n\n" + command.Help
	if len(names) > 0 {
		text += " Shared flags: " + strings.Join(names, ", ") + "."
	}
	return text + "\n" + flagTable(own)
}

func flagRows(command *kong.Node) (rows []string) {
	for _, flag := range slices.Concat(command.AllFlags(true)...) {
		if flag.Name == "help" {
			continue
		}
		name, preset := "`--"+flag.Name+"`", flag.Default
		if flag.Tag.Negatable != "" {
			name = "`--[no-]" + flag.Name + "`"
		}
		if len(flag.Envs) > 0 {
			name += ` \*`
		}
		if flag.Required {
			preset = "Required"
		}
		rows = append(rows, manual.Row(name, preset, flag.Help))
	}
	return rows
}

func flagTable(rows []string) string {
	if len(rows) == 0 {
		return ""
	}
	return "\n| Argument or flag | Default | Meaning |\n|---|---|---|\n" + strings.Join(rows, "")
}
