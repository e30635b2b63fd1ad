// Package manual checks the manual against the product: its links, its commands and flags, and its procedures on real clusters.
package manual

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/testing/devtest"
)

func TestMain(m *testing.M) { devtest.Main(m) }

var (
	repository = os.DirFS("../..")

	codeBlockPattern  = regexp.MustCompile("(?ms)^ *```(\\w*)\n(.*?)^ *```$")
	inlineCodePattern = regexp.MustCompile("`([^`]+)`")
	linkPattern       = regexp.MustCompile(`\]\(([^)\s:]+)\)`)
	headingPattern    = regexp.MustCompile(`(?m)^#+ (.*)$`)
	// citationPattern matches the path of a page in a comment or a message, with its optional anchor.
	citationPattern    = regexp.MustCompile(`\b(?:docs|journal)/[\w/-]+\.md(?:#[\w-]+)?`)
	punctuationPattern = regexp.MustCompile(`[^\pL\pN_ -]`)
)

// readFiles returns the content of the repository's files that have one of extensions, by path.
func readFiles(t *testing.T, extensions ...string) map[string]string {
	contents := map[string]string{}
	require.NoError(t, fs.WalkDir(repository, ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && name == ".git" && entry.IsDir() {
			return fs.SkipDir
		}
		if err != nil || !slices.Contains(extensions, path.Ext(name)) {
			return err
		}
		content, err := fs.ReadFile(repository, name)
		contents[name] = string(content)
		return err
	}))
	require.NotEmpty(t, contents)
	return contents
}

// listAnchors derives the anchors from the headings, as GitHub does.
func listAnchors(page string) (anchors []string) {
	for _, heading := range headingPattern.FindAllStringSubmatch(codeBlockPattern.ReplaceAllString(page, ""), -1) {
		anchors = append(anchors, strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(heading[1]), ""), " ", "-"))
	}
	return anchors
}

// checkTarget checks that the file targetName exists, and has anchor unless that is empty.
func checkTarget(t *testing.T, pages map[string]string, sourceName, targetName, anchor string) {
	t.Helper()
	if _, err := fs.Stat(repository, targetName); err != nil {
		t.Errorf("%s refers to %s, which does not exist", sourceName, targetName)
	} else if anchor != "" && !slices.Contains(listAnchors(pages[targetName]), anchor) {
		t.Errorf("%s refers to %s#%s, which has no such heading", sourceName, targetName, anchor)
	}
}

func TestLinksAndAnchorsResolve(t *testing.T) {
	pages, isLinked := readFiles(t, ".md"), map[string]bool{}
	for name, page := range pages {
		prose := inlineCodePattern.ReplaceAllString(codeBlockPattern.ReplaceAllString(page, ""), "")
		for _, link := range linkPattern.FindAllStringSubmatch(prose, -1) {
			relativePath, anchor, _ := strings.Cut(link[1], "#")
			targetName := name
			if relativePath != "" {
				targetName = path.Join(path.Dir(name), relativePath)
			}
			checkTarget(t, pages, name, targetName, anchor)
			isLinked[targetName] = isLinked[targetName] || name == "README.md"
		}
	}
	for name := range pages {
		assert.True(t, isLinked[name] || !strings.HasPrefix(name, "docs/"), "README.md does not link to %s", name)
	}
}

func TestPagesThatTheCodeCitesExist(t *testing.T) {
	pages := readFiles(t, ".md")
	for name, source := range readFiles(t, ".go", ".proto", ".py", ".yml", ".html", ".service") {
		for _, citation := range citationPattern.FindAllString(source, -1) {
			targetName, anchor, _ := strings.Cut(citation, "#")
			checkTarget(t, pages, name, targetName, anchor)
		}
	}
}
