// Command faults records what clients see while nodes fail, and checks the record against the promises. The same binary
// runs the nodes of its clusters, with the production code under package inject. docs/internals/testing.md describes
// its use.
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/timbrel-animation/cowstore/internal/cli"
	"github.com/timbrel-animation/cowstore/internal/cli/devcluster"
	"github.com/timbrel-animation/cowstore/internal/cli/provision"
	"github.com/timbrel-animation/cowstore/test/faults/inject"
)

func main() {
	root := &cobra.Command{Use: "faults", Short: "Test cowstore's promises on real processes", SilenceUsage: true}
	root.CompletionOptions.DisableDefaultCmd = true
	root.AddCommand(newRunCommand(), newMeasureCommand(), newRecordCommand(), newCheckCommand(), newPrintCommand(),
		newPermanentCommand(), newNodeCommand(devcluster.RoleCatalog), newNodeCommand(devcluster.RoleBlockServer),
		newNodeCommand(devcluster.RoleProxy))
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// A second signal ends the process at once.
	context.AfterFunc(ctx, stop)
	if root.ExecuteContext(ctx) != nil {
		os.Exit(1)
	}
}

// newNodeCommand accepts the command line with which package devcluster starts a node.
func newNodeCommand(role string) *cobra.Command {
	command := &cobra.Command{Use: role + " run", Hidden: true}
	configPath := command.Flags().String("config", "", "the node's configuration `FILE`")
	command.RunE = func(*cobra.Command, []string) error {
		directory := filepath.Dir(*configPath)
		conditionsPath := filepath.Join(filepath.Dir(directory), inject.FileName)
		err := inject.Install(conditionsPath, filepath.Base(directory), filepath.Join(directory, provision.DataDirectoryName))
		if err != nil {
			return err
		}
		if exitCode := cli.Run(os.Args[1:]); exitCode != 0 {
			return fmt.Errorf("node ended with exit_code=%d", exitCode)
		}
		return nil
	}
	return command
}

// printJSON writes value to stdout as one line.
func printJSON(value any) error { return json.NewEncoder(os.Stdout).Encode(value) }
