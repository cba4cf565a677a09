package cli

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"

	"github.com/agnivade/levenshtein"
	"github.com/alecthomas/kong"

	"example.com/catena/internal/base/fault"
	"example.com/catena/internal/base/text/setting"
)

// ignoredVariables start with CATENA_, and are neither settings nor near to one.
type ignoredVariables []string

var (
	// ours also matches a name that a byte order mark or a shell's syntax has stuck to.
	ours = regexp.MustCompile(`(?i)^\W*(?:export\s+)?catena[\W_](.*)`)

	// Kubernetes gives each container variables for each service, which start with the service's name.
	serviceVariable = regexp.MustCompile(`_SERVICE_(HOST|PORT(_.+)?)$|_PORT_\d+_(TCP|UDP|SCTP)(_PROTO|_PORT|_ADDR)?$`)
	serviceURL      = regexp.MustCompile(`^(tcp|udp|sctp)://`)

	// filler matches the words that people add to a setting's name, as in DATA_DIR or SHARD_COUNT.
	filler     = regexp.MustCompile(`^(NUM(BER)?(OF)?|DATA|NODE|MAX)|(COUNT|NAME|ID|ADDR(ESS(ES)?|S)?|LIST|LIMIT|SIZE|FILE|PATH)$`)
	separators = regexp.MustCompile(`[\W_]`)
)

func isFromKubernetes(name, value string) bool {
	return serviceVariable.MatchString(name) || strings.HasSuffix(name, "_PORT") && serviceURL.MatchString(value)
}

// variablesOf returns the flags of the commands by their variables.
func variablesOf(commands ...*kong.Node) map[string]*kong.Flag {
	variables := map[string]*kong.Flag{}
	for _, command := range commands {
		for _, flag := range flagsUnder(command) {
			for _, name := range flag.Envs {
				variables[name] = flag
			}
		}
	}
	return variables
}

// cleanEnvironment makes each setting's variable hold its value alone, for kong and for child processes.
func cleanEnvironment(app *kong.Application) (err error) {
	for name, flag := range variablesOf(app.Node) {
		switch value, set := os.LookupEnv(name); {
		case !set:
		case isFromKubernetes(name, value):
			err = errors.Join(err, os.Unsetenv(name))
		case flag.Tag.Type == "path" && exists(value):
			// However odd its name, this is where the data is.
		default:
			err = errors.Join(err, os.Setenv(name, setting.Clean(value)))
		}
	}
	return err
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

func isServer(command *kong.Node) bool {
	return slices.Contains([]string{"node", "membership", "up", "demo"}, command.Name)
}

// checkVariables returns an error for each variable that was probably meant as a setting.
func checkVariables(command *kong.Context) (ignored ignoredVariables, err error) {
	selected := command.Selected()
	if selected == nil {
		return nil, nil
	}
	all, own := variablesOf(command.Model.Node), variablesOf(selected)
	related := own
	if isServer(selected) {
		// Servers share files of settings, and up passes its environment on.
		related = variablesOf(slices.DeleteFunc(slices.Clone(command.Model.Children), func(n *kong.Node) bool { return !isServer(n) })...)
	}
	missing := maps.Clone(own)
	maps.DeleteFunc(missing, func(name string, flag *kong.Flag) bool {
		_, set := os.LookupEnv(name)
		return set || slices.ContainsFunc(command.Path, func(p *kong.Path) bool { return p.Flag == flag })
	})
	for _, variable := range slices.Sorted(slices.Values(os.Environ())) {
		name, value, _ := strings.Cut(variable, "=")
		if !ours.MatchString(name) || own[name] != nil || name == fault.Variable || isFromKubernetes(name, value) {
			continue
		}
		// What may have a use of its own is a mistake only while the setting that it resembles is missing.
		if all[name] != nil {
			if meant := nearest(name, missing, isOneEditFrom); meant != "" {
				err = errors.Join(err, fmt.Errorf("%s is not a setting of `catena %s`; did you mean %s?", name, selected.Name, meant))
			}
		} else if meant := cmp.Or(nearest(name, own, isTypoOf), nearest(name, related, isTypoOf), nearest(name, missing, isRewordingOf)); meant != "" {
			err = errors.Join(err, fmt.Errorf("the variable %+q is not a setting; did you mean %s?", name, meant))
		} else {
			ignored = append(ignored, name)
		}
	}
	return ignored, err
}

// nearest returns the closest of the settings that name resembles, or nothing.
func nearest(name string, settings map[string]*kong.Flag, resembles func(written, meant string) bool) (best string) {
	distance := func(meant string) int { return levenshtein.ComputeDistance(stem(name), stem(meant)) }
	for _, meant := range slices.Sorted(maps.Keys(settings)) {
		if resembles(stem(name), stem(meant)) && (best == "" || distance(meant) < distance(best)) {
			best = meant
		}
	}
	return best
}

// stem returns the letters and digits that follow CATENA_, in capitals.
func stem(variable string) string {
	return strings.ToUpper(separators.ReplaceAllString(ours.ReplaceAllString(variable, "$1"), ""))
}

func isOneEditFrom(written, meant string) bool {
	return levenshtein.ComputeDistance(written, meant) <= 1
}

// isTypoOf allows one wrong letter, two in a long name, or the right letters in the wrong order.
func isTypoOf(written, meant string) bool {
	return levenshtein.ComputeDistance(written, meant) <= min(2, 1+len(meant)/7) ||
		slices.Equal(slices.Sorted(slices.Values([]byte(written))), slices.Sorted(slices.Values([]byte(meant))))
}

func isRewordingOf(written, meant string) bool {
	shortened := len(written) >= 3 && (strings.HasPrefix(meant, written) || strings.HasSuffix(meant, written))
	for _, word := range filler.FindAllStringIndex(written, -1) {
		if isOneEditFrom(written[:word[0]]+written[word[1]:], meant) {
			return true
		}
	}
	return shortened
}

// parse reads the command line and the environment. A near miss stops a server, whose
// settings can last for good. Any other command has a person to tell, and goes on.
func parse(parser *kong.Kong, args []string, console *Console) (*kong.Context, error) {
	if err := cleanEnvironment(parser.Model); err != nil {
		return nil, err
	}
	command, err := parser.Parse(allowNegativeNumbers(parser.Model, args))
	if failed, ok := errors.AsType[*kong.ParseError](err); ok {
		command = failed.Context
	}
	if command == nil {
		return nil, err
	}
	ignored, nearMisses := checkVariables(command)
	command.Bind(ignored)
	if nearMisses != nil && isServer(command.Selected()) {
		return nil, errors.Join(nearMisses, err)
	} else if nearMisses != nil {
		console.note("catena: warning: %v", nearMisses)
	}
	return command, err
}
