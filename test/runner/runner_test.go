package main

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestJobsStartByRankWithinTheSlots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mutex sync.Mutex
		origin, startSeconds := time.Now(), map[string]float64{}
		newJob := func(name string, rank, slotCount int, successors ...job) job {
			return job{"", name, rank, slotCount, func(context.Context, int) outcome {
				mutex.Lock()
				startSeconds[name] = time.Since(origin).Seconds()
				mutex.Unlock()
				time.Sleep(time.Second)
				return outcome{successors: successors}
			}}
		}
		runJobs(t.Context(), []job{
			newJob("last", 3, 1), newJob("wide", 2, 8), newJob("build", 0, 1, newJob("successor", 1, 2)), newJob("lint", 0, 1),
		}, 3, func(result) {})
		require.Equal(t, map[string]float64{"build": 0, "lint": 0, "successor": 1, "wide": 2, "last": 3}, startSeconds)
	})
}

func TestChangedPathsSelectTheirPackages(t *testing.T) {
	packages := []string{".", "./internal/a", "./internal/a/b", "./test/c"}
	require.Equal(t, selection{}, selectChanged(packages, []string{"README.md", "docs/guide/x.md", "bench/main.go"}))
	require.Equal(t, selection{packages: []string{".", "./internal/a", "./test/c"}, hasPython: true, hasShell: true},
		selectChanged(packages, []string{"test/c/testdata/x.sh", "client.go", "internal/a/a.go", "python/x.py", "file.go"}))
}

// sampleTests has a test for each way to end, each in a package of its own.
var sampleTests = map[string]string{
	"pass":    `t.Run("sub", func(*testing.T) {})`,
	"skip":    `t.Run("sub", func(t *testing.T) { print("no newline"); t.Skip() })`,
	"fail":    `t.Fatal("the assertion")`,
	"panic":   `go panic("the panic"); select {}`,
	"exit":    `syscall.Exit(0)`,
	"compile": `undefinedName()`,
}

func TestEveryKindOfFailureIsReportedAtTheEnd(t *testing.T) {
	t.Chdir(t.TempDir())
	files := map[string]string{
		"go.mod": "module sample\ngo 1.26\n", "cmd/cowstore/main.go": "package main\nfunc main() {}\n",
	}
	for name, body := range sampleTests {
		files[name+"/a_test.go"] = "package a\nimport (\"syscall\"; \"testing\")\nvar _ = syscall.Exit\n" +
			"func TestA(t *testing.T) { " + body + " }\n"
	}
	for path, content := range files {
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	}
	runPackages := func(forbidsSkips bool, patterns ...string) (hasPassed bool, output string) {
		packages, err := listPackages(patterns...)
		require.NoError(t, err)
		var printed strings.Builder
		w, summary := &workspace{t.TempDir(), t.TempDir()}, newSummary(&printed)
		stage := goStage{name: "go", packages: packages, isSelected: func(string, string) bool { return true }}
		runJobs(t.Context(), []job{w.planGoTests(stage)}, 2, summary.addResult)
		return summary.printEnd(forbidsSkips), printed.String()
	}

	hasPassed, output := runPackages(true, "./...")
	require.False(t, hasPassed)
	for _, expected := range []string{
		"the assertion", "panic: the panic", "undefined: undefinedName", "\nFAILED build go ./compile\n",
		"\nFAILED go ./fail TestA\n", "\nFAILED go ./panic TestA (did not finish)\n",
		"\nFAILED go ./exit TestA (did not finish)\n", "\nFAILED go ./skip TestA/sub (was skipped)\n",
	} {
		require.Contains(t, output, expected)
	}
	require.Regexp(t, `\n3 passed, 5 failed, 1 skipped in \d+s\n$`, output)

	hasPassed, output = runPackages(false, "./pass", "./skip")
	require.True(t, hasPassed, output)
	require.Regexp(t, `\nSKIPPED go ./skip TestA/sub\n3 passed, 0 failed, 1 skipped in \d+s\n$`, output)
}
