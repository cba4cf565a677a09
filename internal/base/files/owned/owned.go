// Package owned tells the files that a server has made from all else in its folders.
//
// Operators and their tools leave notes and safety copies there. So code that lists a
// folder, and then uses or removes what it finds, takes only the names that it can have
// written itself, and matches them whole.
package owned

import (
	"errors"
	"io/fs"
	"regexp"
	"slices"
	"strconv"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/catena/internal/base/files/durable"
)

// Decimal matches a number as fmt writes it. "007" and "+7" are somebody else's.
const Decimal = `(0|[1-9][0-9]{0,17})`

// Names is one kind of name.
type Names struct{ whole *regexp.Regexp }

// Matching returns the names that a regular expression matches from end to end.
func Matching(pattern string) Names { return Names{regexp.MustCompile(`^(?:` + pattern + `)$`)} }

// Has reports whether name is of this kind.
func (n Names) Has(name string) bool { return n.whole.MatchString(name) }

// Number returns the number in one of the names. The pattern's first group must be Decimal.
func (n Names) Number(name string) int {
	number, _ := strconv.Atoi(n.whole.FindStringSubmatch(name)[1]) // Decimal allows nothing else
	return number
}

// List returns the names of this kind in dir.
func (n Names) List(fsys vfs.FS, dir string) ([]string, error) {
	names, err := fsys.List(dir)
	return slices.DeleteFunc(names, func(name string) bool { return !n.Has(name) }), err
}

// Remove deletes the names of this kind in dir, with all that is in them, as far as that is readable.
func (n Names) Remove(fsys vfs.FS, dir string) error {
	names, err := n.List(fsys, dir)
	for _, name := range names {
		err = errors.Join(err, durable.Removed(fsys.RemoveAll(fsys.PathJoin(dir, name))))
	}
	return err
}

// Vacate is Remove, and deletes dir too unless something else is in it.
func (n Names) Vacate(fsys vfs.FS, dir string) error {
	if err := n.Remove(fsys, dir); err != nil {
		return err
	}
	if left, err := fsys.List(dir); err != nil || len(left) > 0 {
		return err
	}
	if err := fsys.Remove(dir); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}
