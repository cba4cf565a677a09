package folder

import "example.com/catena/internal/base/protocol/release"

// Level returns the level in force, as far as this node has heard, in this run or an earlier one. It costs one atomic load.
func (f *Folder) Level() release.Level { return f.Levels().InForce }

// Levels returns the highest that StoreLevels was ever given.
func (f *Folder) Levels() release.Levels { return f.stored.Load().Levels }

// StoreLevels raises the folder's levels. Builds that do not know the pinned one refuse the folder from then on.
func (f *Folder) StoreLevels(l release.Levels) error {
	return f.change(func(id *identity) { id.Levels = id.Levels.Join(l) })
}
