package promises

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestGuaranteesCiteExistingTests(t *testing.T) {
	repository, isDefined := os.DirFS("../../.."), map[string]bool{}
	definition := regexp.MustCompile(`(?m)^func (Test\w+)\(`)
	require.NoError(t, fs.WalkDir(repository, ".", func(name string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(name, "_test.go") {
			return err
		}
		source, err := fs.ReadFile(repository, name)
		for _, match := range definition.FindAllStringSubmatch(string(source), -1) {
			isDefined[path.Base(path.Dir(name))+"."+match[1]] = true
		}
		return err
	}))
	document, err := fs.ReadFile(repository, "internal/testing/guarantees.md")
	require.NoError(t, err)
	citations := regexp.MustCompile(`\w+\.Test\w+`).FindAllString(string(document), -1)
	require.NotEmpty(t, citations)
	for _, citation := range citations {
		assert.True(t, isDefined[citation], "%s does not exist", citation)
	}
}
