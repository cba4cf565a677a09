# The package has the manual without the source, so a link that leaves the manual becomes its text.
s/\[([^][]*)\]\(\.\.\/\.\.\/[^)]*\)/\1/g
