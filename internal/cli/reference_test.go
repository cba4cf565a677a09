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
	"A flag with a † can also come from a variable.\n\n" +
	"Every command that talks to a cluster takes these flags:\n"

func TestTheReferenceOfCommandsIsCurrent(t *testing.T) {
	leaves := newParser(t.Context(), &Console{}).Model.Leaves(true)
	// The command freeze has no flags of its own.
	connecting := flagRows(leaves[slices.IndexFunc(leaves, func(n *kong.Node) bool { return n.Name == "freeze" })])
	page, group := referenceOpening+flagTable(connecting), ""
	rows := map[*kong.Node][]string{}
	for i, command := range leaves {
		if title := cmp.Or(command.ClosestGroup(), &kong.Group{Title: "Others"}).Title; title != group {
			page, group = page+"\n## "+title+"\n", title
		}
		own := flagRows(command)
		if len(without(connecting, own)) == 0 {
			own = without(own, connecting)
		}
		rows[command] = own
		page += "\n### catena " + command.Path() + "\n\n" + command.Help
		// Many flags that an earlier command has alike are only named.
		if j := slices.IndexFunc(leaves[:i], func(n *kong.Node) bool { return len(own)-len(without(own, rows[n])) > 6 }); j >= 0 {
			rest := without(own, rows[leaves[j]])
			var names []string
			for _, row := range without(own, rest) {
				names = append(names, "`"+strings.Split(row, "`")[1]+"`")
			}
			page += " It takes these flags as `catena " + leaves[j].Path() + "` does: " + strings.Join(names, ", ") + "."
			own = rest
		}
		page += "\n" + flagTable(append(argumentRows(command), own...))
	}
	manual.Generated(t, "../../docs/reference/commands.md", page)
}

func without(rows, others []string) []string {
	return slices.DeleteFunc(slices.Clone(rows), func(row string) bool { return slices.Contains(others, row) })
}

func argumentRows(command *kong.Node) (rows []string) {
	for _, argument := range command.Positional {
		name := strings.ToUpper(argument.Name)
		if !argument.Required {
			name = "[" + name + "]"
		}
		rows = append(rows, manual.Row("`"+name+"`", argument.Default, argument.Help))
	}
	return rows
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
			name += "†"
		}
		switch {
		case flag.Required && len(flag.Xor) > 0:
			preset = "Give one of these"
		case flag.Required:
			preset = "Required"
		case preset == "" && strings.IndexAny(flag.PlaceHolder, "0123456789") == 0:
			// Such a flag must tell its default from the same value given, so the help has it as a placeholder.
			preset = flag.PlaceHolder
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
