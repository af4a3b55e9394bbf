package cli

import (
	"encoding/json"
	"fmt"
	"io/fs"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore"
)

// printListing returns the output for fileCount entries, followed by finalError unless it is nil.
func printListing(t *testing.T, jsonOutput bool, fileCount int, finalError error) string {
	var output strings.Builder
	app := &application{stdout: &output, jsonOutput: jsonOutput}
	err := app.printFiles(modifiedColumn, func(yield func(cowstore.FileInfo, error) bool) {
		for index := range fileCount {
			require.True(t, yield(cowstore.FileInfo{Path: fmt.Sprint("/", index)}, nil))
		}
		if finalError != nil {
			yield(cowstore.FileInfo{}, finalError)
		}
	})
	require.ErrorIs(t, err, finalError)
	return output.String()
}

func TestPagesFormOneListing(t *testing.T) {
	for _, fileCount := range []int{0, 1, listingPageLength, 2*listingPageLength + 1} {
		var decoded []struct{ Path string }
		require.NoError(t, json.Unmarshal([]byte(printListing(t, true, fileCount, nil)), &decoded))
		require.NotNil(t, decoded)
		require.Len(t, decoded, fileCount)
		for index, info := range decoded {
			require.Equal(t, fmt.Sprint("/", index), info.Path)
		}
		headerCount := min(fileCount, 1)
		require.Equal(t, headerCount+fileCount, strings.Count(printListing(t, false, fileCount, nil), "\n"))
	}
}

func TestFailedListingIsNotValidJSON(t *testing.T) {
	require.Empty(t, printListing(t, true, 1, fs.ErrNotExist))
	require.False(t, json.Valid([]byte(printListing(t, true, listingPageLength+1, fs.ErrNotExist))))
}
