package main

import (
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"os"
	"path/filepath"
	"strings"
)

// pytestNoTestsStatus is the exit status for a file whose whole module skips itself.
const pytestNoTestsStatus = "exit status 5"

// planPython runs each file of tests in a process of its own, with its own cluster.
func (w *workspace) planPython() job {
	interpreter := cmp.Or(os.Getenv("PYTHON"), "/usr/bin/python3")
	jobs := []job{w.newCommandJob(job{stage: "lint", name: "python", slotCount: 1},
		command{arguments: []string{"make", "--silent", "lint-python"}})}
	paths, _ := filepath.Glob("python/tests/test_*.py") // The pattern is valid.
	for _, path := range paths {
		jobs = append(jobs, job{"python", path, rankWideTest, 1, func(ctx context.Context, _ int) outcome {
			return w.runPytest(ctx, interpreter, path)
		}})
	}
	build := w.newCommandJob(job{stage: "build", name: "bin/cowstore", slotCount: 1},
		command{arguments: []string{"make", "--silent", "build"}}, jobs...)
	if _, err := readOutput(interpreter, "-c", "import black, flake8, mypy, pytest"); err != nil {
		build.run = func(context.Context, int) outcome {
			return outcome{skips: []string{"python: " + interpreter + " lacks black, flake8, mypy or pytest"}}
		}
	}
	return build
}

func (w *workspace) runPytest(ctx context.Context, interpreter, path string) outcome {
	reportPath := filepath.Join(w.logDirectory, filepath.Base(path)+".xml")
	found, _ := w.runCommand(ctx, "python "+path, command{arguments: []string{
		interpreter, "-m", "pytest", "--quiet", "--tb=short", "-p", "no:cacheprovider", "--junitxml", reportPath,
		"--basetemp", filepath.Join(w.programDirectory, filepath.Base(path)), path,
	}})
	var report struct {
		Cases []struct {
			Name    string    `xml:"name,attr"`
			Failure *struct{} `xml:"failure"`
			Error   *struct{} `xml:"error"`
			Skipped *struct{} `xml:"skipped"`
		} `xml:"testsuite>testcase"`
	}
	content, err := os.ReadFile(reportPath)
	if err := errors.Join(err, xml.Unmarshal(content, &report)); err != nil {
		found.failures, found.failureOutput = []string{"python " + path}, found.failureOutput+"\n"+err.Error()
		return found
	}
	if strings.HasSuffix(found.failureOutput, pytestNoTestsStatus) {
		found.failures = nil
	}
	var failures []string
	for _, testCase := range report.Cases {
		switch name := "python " + path + "::" + testCase.Name; {
		case testCase.Failure != nil || testCase.Error != nil:
			failures = append(failures, name)
		case testCase.Skipped != nil:
			found.skips = append(found.skips, name)
		default:
			found.passedCount++
		}
	}
	if len(failures) > 0 {
		found.failures = failures
	}
	return found
}
