package release

import "fmt"

// Admits returns an error for an operator's command that knows only a lower level than l. Such a command
// does not know all that it must carry along or close, as in an import or a promotion. A game's calls need no such check.
func (l Level) Admits(command Level) error {
	if command >= l {
		return nil
	}
	return fmt.Errorf("this command knows only level %d, and is too old for the cluster, which is at level %d; use the program that the nodes run", command, l)
}
