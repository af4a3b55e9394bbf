package interfaces_test

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/test/clustertest"
)

const (
	exitConflict = 4
	exitRefused  = 5
	exitUnknown  = 6
)

var (
	resolvePattern  = regexp.MustCompile(`resolve (\d+)`)
	libraryRefusals = []error{
		cowstore.ErrAborted, cowstore.ErrLeaseExpired, cowstore.ErrNoQuorum, cowstore.ErrOverloaded, cowstore.ErrUnavailable,
	}
)

// client overwrites and reads whole files through one interface, one call at a time.
type client interface {
	writeFile(path string, content []byte) result
	readFile(path string) ([]byte, result)
}

type libraryClient struct {
	ctx    context.Context
	client *cowstore.Client
}

func dialLibraryClient(t *testing.T, configPath string) libraryClient {
	configuration, err := cowstore.LoadConfig(configPath)
	require.NoError(t, err)
	dialed, err := cowstore.Dial(t.Context(), configuration, cowstore.WithTimeout(requestTimeout))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, dialed.Close()) })
	return libraryClient{t.Context(), dialed}
}

func (c libraryClient) writeFile(path string, content []byte) result {
	_, err := c.client.Update(c.ctx, func(transaction *cowstore.Transaction) error {
		openFile := transaction.Create
		if len(content)%2 == 0 {
			openFile = transaction.Replace
		}
		file, err := openFile(c.ctx, path, cowstore.Force())
		if err == nil {
			_, err = file.WriteAt(content, 0)
		}
		return err
	})
	for unresolved := new(cowstore.OutcomeUnknownError); errors.As(err, &unresolved); {
		_, err = c.client.Resolve(c.ctx, unresolved.Transaction)
	}
	return classifyLibraryError(err)
}

func (c libraryClient) readFile(path string) ([]byte, result) {
	content, err := fs.ReadFile(c.client.FS(c.ctx), strings.TrimPrefix(path, "/"))
	return content, classifyLibraryError(err)
}

func classifyLibraryError(err error) result {
	switch {
	case err == nil:
		return result{Outcome: succeeded}
	case slices.ContainsFunc(libraryRefusals, func(class error) bool { return errors.Is(err, class) }):
		return result{refused, err.Error()}
	}
	return result{undocumented, err.Error()}
}

type commandClient struct{ t *testing.T }

func (c commandClient) runCommand(stdin []byte, arguments ...string) ([]byte, result) {
	var stderr strings.Builder
	command := clustertest.NewCommand(c.t, append(arguments, "--timeout", requestTimeout.String())...)
	command.Env, command.Stdin, command.Stderr = os.Environ(), bytes.NewReader(stdin), &stderr
	stdout, err := command.Output()
	switch command.ProcessState.ExitCode() {
	case 0:
		return stdout, result{Outcome: succeeded}
	case exitConflict, exitRefused:
		return nil, result{refused, stderr.String()}
	case exitUnknown:
		return nil, result{unknown, stderr.String()}
	}
	return nil, result{undocumented, fmt.Sprint(err, ": ", stderr.String())}
}

func (c commandClient) writeFile(path string, content []byte) result {
	_, last := c.runCommand(content, "put", "-", path, "--force")
	transaction := resolvePattern.FindStringSubmatch(last.Detail)
	for last.Outcome == unknown {
		if transaction == nil {
			return result{undocumented, "the message has no resolve command: " + last.Detail}
		}
		_, last = c.runCommand(nil, "resolve", transaction[1])
	}
	return last
}

func (c commandClient) readFile(path string) ([]byte, result) {
	return c.runCommand(nil, "get", path, "-")
}

// mountClient has a mount of its own, because a reader sees the uncommitted data of writers on its mount.
type mountClient struct {
	directory     string
	savesByRename bool
}

func startMountClient(t *testing.T, recoveryDirectory string, savesByRename bool) client {
	directory := t.TempDir()
	startProcess(t, exec.Command(clustertest.Executable, "mount", directory, "--timeout", requestTimeout.String(),
		"--recovery-directory", recoveryDirectory))
	require.Eventually(t, func() bool {
		var usage unix.Statfs_t
		return unix.Statfs(directory, &usage) == nil && usage.Type == unix.FUSE_SUPER_MAGIC
	}, clustertest.Timeout, 50*time.Millisecond)
	return mountClient{directory, savesByRename}
}

func (c mountClient) writeFile(path string, content []byte) result {
	// Only the mount's log tells whether EIO stands for a refusal or an unknown outcome.
	if !c.savesByRename {
		return classifyErrno(os.WriteFile(c.directory+path, content, 0o644), unknown)
	}
	// The name is unique, so that a delayed rename cannot publish a later write.
	temporaryPath := c.directory + path + "." + rand.Text() + ".tmp"
	if err := os.WriteFile(temporaryPath, content, 0o644); err != nil {
		return classifyErrno(err, refused)
	}
	return classifyErrno(os.Rename(temporaryPath, c.directory+path), unknown)
}

func (c mountClient) readFile(path string) ([]byte, result) {
	content, err := os.ReadFile(c.directory + path)
	return content, classifyErrno(err, refused)
}

func classifyErrno(err error, outcomeOfEIO outcome) result {
	switch {
	case err == nil:
		return result{Outcome: succeeded}
	case errors.Is(err, unix.EBUSY):
		return result{refused, err.Error()}
	case !errors.Is(err, unix.EIO):
		return result{undocumented, err.Error()}
	}
	if failed, ok := errors.AsType[*os.PathError](err); ok && failed.Op != "close" {
		return result{refused, err.Error()}
	}
	return result{outcomeOfEIO, err.Error()}
}

// pythonClient exchanges content with testdata/driver.py through the file at localPath.
type pythonClient struct {
	localPath string
	pipes     *bufio.ReadWriter
}

func startPythonClient(t *testing.T) client {
	localPath := filepath.Join(t.TempDir(), "content")
	command := exec.Command("python3", "-B", "testdata/driver.py", localPath, fmt.Sprint(requestTimeout.Seconds()))
	command.Env = append(os.Environ(), "PYTHONPATH=../../../python", "COWSTORE_BINARY="+clustertest.Executable)
	command.Stderr = t.Output()
	stdin, stdinError := command.StdinPipe()
	stdout, stdoutError := command.StdoutPipe()
	require.NoError(t, errors.Join(stdinError, stdoutError))
	startProcess(t, command)
	return pythonClient{localPath, bufio.NewReadWriter(bufio.NewReader(stdout), bufio.NewWriter(stdin))}
}

func (c pythonClient) callDriver(operation, path string, input []byte) ([]byte, result) {
	writeError := os.WriteFile(c.localPath, input, 0o600)
	_, sendError := fmt.Fprintln(c.pipes, operation, path)
	flushError := c.pipes.Flush()
	line, receiveError := c.pipes.ReadString('\n')
	output, readError := os.ReadFile(c.localPath)
	if err := errors.Join(writeError, sendError, flushError, receiveError, readError); err != nil {
		return nil, result{undocumented, err.Error()}
	}
	name, detail, _ := strings.Cut(strings.TrimSpace(line), " ")
	return output, result{outcome(name), detail}
}

func (c pythonClient) writeFile(path string, content []byte) result {
	_, answer := c.callDriver("write", path, content)
	return answer
}

func (c pythonClient) readFile(path string) ([]byte, result) { return c.callDriver("read", path, nil) }

// startProcess sends SIGTERM to the process when the test or its process ends.
func startProcess(t *testing.T, command *exec.Cmd) {
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		require.NoError(t, command.Process.Signal(syscall.SIGTERM))
		_ = command.Wait() // The signal is the expected cause of the exit.
	})
}
