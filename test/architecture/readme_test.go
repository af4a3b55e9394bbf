package architecture

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReadmeCountsTheOpenBugsThatLoseData(t *testing.T) {
	_, list, _ := strings.Cut(readProse(t, repositoryRoot+"/KNOWN_ISSUES.md"), "\n## Lost data\n")
	list, _, _ = strings.Cut(list, "\n## ")
	require.Contains(t, readProse(t, repositoryRoot+"/README.md"),
		fmt.Sprintf("**%d open bugs can lose data.**", strings.Count(list, "\n- ")))
}
