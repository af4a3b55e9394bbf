package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"time"
)

const (
	loopback       = "127.0.0.1"
	startupTimeout = time.Minute
)

// processGroup owns the peer's servers and their temporary directory.
type processGroup struct {
	directory string
	commands  []*exec.Cmd
}

func newProcessGroup() (*processGroup, error) {
	directory, err := os.MkdirTemp("", "cowstore-peer-")
	return &processGroup{directory: directory}, err
}

// startProcess runs program in a new working directory.
func (g *processGroup) startProcess(program string, arguments ...string) (err error) {
	command := exec.Command(program, arguments...)
	if command.Dir, err = os.MkdirTemp(g.directory, program); err != nil {
		return err
	}
	command.Env = append(os.Environ(), "TMPDIR="+command.Dir)
	if err := command.Start(); err != nil {
		return err
	}
	g.commands = append(g.commands, command)
	return nil
}

func (g *processGroup) stopAll() {
	for _, command := range g.commands {
		_ = command.Process.Kill()
		_ = command.Wait()
	}
	_ = os.RemoveAll(g.directory)
}

func waitUntilReady(ctx context.Context, name string, probe func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, startupTimeout)
	defer cancel()
	for {
		err := probe(ctx)
		if err == nil {
			return nil
		}
		if ctx.Err() != nil {
			return fmt.Errorf("%s is not ready after %s: %w", name, startupTimeout, err)
		}
		time.Sleep(100 * time.Millisecond)
	}
}
