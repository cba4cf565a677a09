package admin

import "example.com/catena/internal/base/text/shell"

// Command returns a command line of the catena program that is safe to paste into a shell, whatever the names in it.
func Command(args ...string) string { return "catena " + shell.Join(args...) }
