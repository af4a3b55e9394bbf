package cli

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/cli/transfer"
)

func TestFailureDependsOnTheCommandAndItsProgress(t *testing.T) {
	for _, test := range []struct {
		command  string
		err      error
		expected failure
	}{
		{"stat", errcode.NotFound, failure{exitNotFound, "`cowstore ls`"}},
		{"catalog remove", errcode.NotFound, failure{exitNotFound, "`cowstore catalog ls`"}},
		{"verify", errcode.NotFound, failure{exitNotFound, "`cowstore verify --help`"}},
		{"put", errcode.Conflict, failure{exitConflict, "--force"}},
		{"catalog restore", errcode.Conflict, failure{exitConflict, "Nothing changed"}},
		{"put", errcode.QuotaExceeded, failure{exitRefused, "quota"}},
		{
			"put", fmt.Errorf("%w: %w", transfer.ErrPartialUpload, errcode.QuotaExceeded),
			failure{exitFailure, "run the command again"},
		},
	} {
		command, _, err := newRootCommand(new(application)).Find(strings.Fields(test.command))
		require.NoError(t, err)
		actual := classifyFailure(t.Context(), command, test.err)
		require.Equal(t, test.expected.exitCode, actual.exitCode, test.command)
		require.Contains(t, actual.remedy, test.expected.remedy)
	}
}
