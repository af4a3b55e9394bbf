package transfer

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestExclamationMarkNegatesAClass(t *testing.T) {
	for pattern, expected := range map[string][2]bool{"[!a]*": {false, true}, `\[!a\]*`: {false, false}} {
		options := TreeOptions{Exclude: []string{pattern}}
		actual := [2]bool{options.isExcluded("/", "/asset", false), options.isExcluded("/", "/scratch", false)}
		require.Equal(t, expected, actual, pattern)
	}
}
