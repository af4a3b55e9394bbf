package limits

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
)

func TestCleanReturnsCanonicalPath(t *testing.T) {
	longestName := "/" + strings.Repeat("n", MaxNameLength)
	deepestPath := strings.Repeat("/d", MaxPathDepth)
	for path, expected := range map[string]string{
		"/":                "/",
		"//":               "/",
		"/show//./shot/":   "/show/shot",
		"/Show/e\u0301 \n": "/Show/e\u0301 \n",
		"/.../..a":         "/.../..a",
		longestName:        longestName,
		deepestPath:        deepestPath,
	} {
		actual, err := CleanPath(path)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func TestCleanRefusesInvalidPath(t *testing.T) {
	for _, path := range []string{"", "show/a", "/a/../b", "/a\x00b", "/a\xff"} {
		_, err := CleanPath(path)
		require.ErrorIs(t, err, errcode.InvalidArgument, "path=%q", path)
	}
	for _, path := range []string{
		"/" + strings.Repeat("n", MaxNameLength+1),
		strings.Repeat("/d", MaxPathDepth+1),
		strings.Repeat("/"+strings.Repeat("n", 99), 41),
	} {
		_, err := CleanPath(path)
		require.ErrorIs(t, err, errcode.LimitExceeded)
	}
}
