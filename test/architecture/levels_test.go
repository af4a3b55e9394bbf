package architecture

import (
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// level1Readers are the path prefixes that read the formats or apply the log entries of feature level 1.
var level1Readers = []string{
	"internal/catalog/audit/log.go", "internal/catalog/backup/commands.go", "internal/catalog/namespace/",
	"internal/catalog/state/", "internal/model/feature/",
}

func TestOnlyReadersDistinguishFeatureLevel1(t *testing.T) {
	levelCheck := regexp.MustCompile(`(?m)^[^/\n]*(feature\.Level1|(<|>=) feature\.Level2)`)
	repository := os.DirFS(repositoryRoot)
	require.NoError(t, fs.WalkDir(repository, "internal", func(path string, _ fs.DirEntry, err error) error {
		isReader := !strings.HasPrefix(path, "internal/catalog/namespace/service") &&
			slices.ContainsFunc(level1Readers, func(prefix string) bool { return strings.HasPrefix(path, prefix) })
		if err != nil || isReader || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		content, err := fs.ReadFile(repository, path)
		require.Empty(t, levelCheck.FindString(string(content)), path)
		return err
	}))
}
