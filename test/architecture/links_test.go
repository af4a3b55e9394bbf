package architecture

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	codeBlockPattern = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	codeSpanPattern  = regexp.MustCompile("`[^`]*`")
	// relativeLinkPattern captures the path and the anchor. It matches no URL.
	relativeLinkPattern = regexp.MustCompile(`\]\(([^():#\s]*)(?:#([^()\s]+))?\)`)
	headingPattern      = regexp.MustCompile(`(?m)^#+ (.*)`)
	punctuationPattern  = regexp.MustCompile(`[^\pL\pN _-]`)
)

// readProse returns a Markdown file without its code blocks.
func readProse(t *testing.T, path string) string {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return codeBlockPattern.ReplaceAllString(string(content), "")
}

func listAnchors(t *testing.T, path string) (anchors []string) {
	for _, heading := range headingPattern.FindAllStringSubmatch(readProse(t, path), -1) {
		words := punctuationPattern.ReplaceAllString(strings.ToLower(heading[1]), "")
		anchors = append(anchors, strings.ReplaceAll(words, " ", "-"))
	}
	return anchors
}

// The journal is not checked, because its entries describe the manual of their time.
func TestRelativeLinksOfTheManualResolve(t *testing.T) {
	pages, err := filepath.Glob(repositoryRoot + "/*.md")
	require.NoError(t, err)
	require.NoError(t, filepath.WalkDir(repositoryRoot+"/docs", func(path string, _ fs.DirEntry, err error) error {
		if strings.HasSuffix(path, ".md") {
			pages = append(pages, path)
		}
		return err
	}))
	var anchorCount int
	for _, page := range pages {
		prose := codeSpanPattern.ReplaceAllString(readProse(t, page), "")
		for _, link := range relativeLinkPattern.FindAllStringSubmatch(prose, -1) {
			target, anchor := page, link[2]
			if link[1] != "" {
				target = filepath.Join(filepath.Dir(page), link[1])
			}
			if _, err := os.Stat(target); assert.NoError(t, err, "link in %s", page) && anchor != "" {
				anchorCount++
				assert.Contains(t, listAnchors(t, target), anchor, "link from %s to %s", page, target)
			}
		}
	}
	require.Positive(t, anchorCount)
}
