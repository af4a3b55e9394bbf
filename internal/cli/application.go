package cli

import (
	"cmp"
	"context"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/timbrel-animation/cowstore/internal/network/config"
	"github.com/timbrel-animation/cowstore/internal/network/connection"
)

const (
	configVariable = "COWSTORE_CONFIG"
	defaultTimeout = 30 * time.Second
)

// application holds the global flags and the standard streams of one invocation.
type application struct {
	configPath string
	jsonOutput bool
	timeout    time.Duration
	// hasTimeout means that --timeout was given.
	hasTimeout bool

	// signals keeps the first of interruptSignals that the process has received.
	signals chan os.Signal

	stdin  io.Reader
	stdout io.Writer
	stderr *os.File
}

type runFunc = func(*cobra.Command, []string) error

func (a *application) getConfigPath() (string, error) {
	path := cmp.Or(a.configPath, os.Getenv(configVariable))
	if path == "" {
		return "", newUsageError(
			"no configuration: pass --config FILE or set %s (`cowstore dev up --dir D` writes D/admin.toml)",
			configVariable)
	}
	return path, nil
}

func (a *application) loadConfig() (config.Client, error) {
	path, err := a.getConfigPath()
	if err != nil {
		return config.Client{}, err
	}
	return config.LoadClient(path)
}

func (a *application) openCluster() (*connection.Connection, error) {
	configuration, err := a.loadConfig()
	if err != nil {
		return nil, err
	}
	return connection.Open(configuration, a.timeout)
}

// withCluster adapts a command that makes administrative RPCs.
func (a *application) withCluster(run func(context.Context, *connection.Connection, []string) error) runFunc {
	return func(command *cobra.Command, arguments []string) error {
		cluster, err := a.openCluster()
		if err != nil {
			return err
		}
		defer cluster.Close()
		return run(command.Context(), cluster, arguments)
	}
}
