package cli

import (
	"fmt"
	"runtime"

	"example.com/catena/internal/base/protocol/release"
)

type versionCommand struct{}

func (versionCommand) Run(console *Console) error {
	_, err := fmt.Fprintf(console.Out, "catena %s %s %s/%s, server protocol %d, levels up to %d\n",
		release.Name(), runtime.Version(), runtime.GOOS, runtime.GOARCH, release.Protocol, release.Highest)
	return err
}
