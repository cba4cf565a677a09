package manual

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	repository = os.DirFS("../../..")

	codeBlock   = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	link        = regexp.MustCompile(`\B\[[^\]]*\]\(([\w./-]*)(?:#([^)]*))?\)`)
	heading     = regexp.MustCompile(`(?m)^#+ (.*)`)
	notInAnchor = regexp.MustCompile(`[^\w -]`)
	namedPage   = regexp.MustCompile(`\b(?:docs|internal)/[\w/.-]+\.md\b`)
)

// files leaves out the folders of the other clients, whose builds come and go beside the tests.
func files(t *testing.T, extensions ...string) (found []string) {
	top, err := fs.Glob(repository, "*.*")
	if err != nil {
		t.Fatal(err)
	}
	for _, root := range append(top, "cmd", "deploy", "docs", "examples", "internal", "journal", "peers", "scripts") {
		if strings.HasPrefix(root, ".") {
			continue
		}
		if err := fs.WalkDir(repository, root, func(name string, _ fs.DirEntry, err error) error {
			if slices.Contains(extensions, path.Ext(name)) {
				found = append(found, name)
			}
			return err
		}); err != nil {
			t.Fatal(err)
		}
	}
	return found
}

func prose(t *testing.T, name string) string {
	text, err := fs.ReadFile(repository, name)
	if err != nil {
		t.Fatal(err)
	}
	return codeBlock.ReplaceAllString(string(text), "")
}

func hasAnchor(page, anchor string) bool {
	return slices.ContainsFunc(heading.FindAllStringSubmatch(page, -1), func(h []string) bool {
		return strings.ReplaceAll(notInAnchor.ReplaceAllString(strings.ToLower(h[1]), ""), " ", "-") == anchor
	})
}

func TestEveryLinkHasItsFileAndHeading(t *testing.T) {
	for _, page := range files(t, ".md") {
		for _, found := range link.FindAllStringSubmatch(prose(t, page), -1) {
			target := page
			if found[1] != "" {
				target = path.Join(path.Dir(page), found[1])
			}
			if _, err := fs.Stat(repository, target); err != nil {
				t.Errorf("%s has the link %s: %v", page, found[0], err)
			} else if found[2] != "" && path.Ext(target) == ".md" && !hasAnchor(prose(t, target), found[2]) {
				t.Errorf("%s has the link %s, to a heading that does not exist", page, found[0])
			}
		}
	}
}

func TestThePagesThatTheCodeNamesExist(t *testing.T) {
	for _, file := range files(t, ".go", ".py", ".sh", ".yml", ".yaml", ".env") {
		for _, page := range namedPage.FindAllString(prose(t, file), -1) {
			if _, err := fs.Stat(repository, page); err != nil {
				t.Errorf("%s names a page: %v", file, err)
			}
		}
	}
}

func TestTheIndexHasEveryPage(t *testing.T) {
	index := prose(t, "docs/README.md")
	for _, page := range files(t, ".md") {
		if name, ok := strings.CutPrefix(page, "docs/"); ok && name != "README.md" && !strings.Contains(index, "]("+name+")") {
			t.Errorf("docs/README.md does not list %s", name)
		}
	}
}
