package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"github.com/timbrel-animation/cowstore/internal/cli/devcluster"
)

// devCommands holds what the subcommands of `dev` share.
type devCommands struct {
	*application
	directory string
}

func newDevCommand(app *application) *cobra.Command {
	dev := &devCommands{application: app}
	list := &cobra.Command{Use: "ls", Short: "List the nodes", Args: cobra.NoArgs}
	list.RunE = dev.withDevCluster(func(_ context.Context, cluster *devcluster.Cluster, _ []string) error {
		return dev.printNodes(cluster)
	})
	add := &cobra.Command{Use: "add", Short: "Add a block server and start it", Args: cobra.NoArgs}
	add.RunE = dev.withDevCluster(func(ctx context.Context, cluster *devcluster.Cluster, _ []string) error {
		added, err := cluster.AddBlockServer(ctx)
		if err != nil {
			return err
		}
		return dev.printTable(added, formatDevNodes(added))
	})
	down := &cobra.Command{Use: "down", Short: "Stop all nodes and keep their data", Args: cobra.NoArgs}
	down.RunE = dev.withDevCluster(func(ctx context.Context, cluster *devcluster.Cluster, _ []string) error {
		if err := cluster.Down(ctx); err != nil {
			return err
		}
		return dev.printNodes(cluster)
	})
	group := newGroupCommand("dev", "Run a development cluster on this machine", dev.newUpCommand(), list, add, down,
		dev.newNodeCommand("start NODE", "Start a node's process, unless it is running", (*devcluster.Cluster).StartNode),
		dev.newNodeCommand("stop NODE", "Stop a node and keep its data", (*devcluster.Cluster).StopNode))
	registerDirectoryFlag(group, &dev.directory)
	return group
}

func (d *devCommands) newNodeCommand(
	use, short string, operation func(*devcluster.Cluster, context.Context, string) error,
) *cobra.Command {
	return &cobra.Command{
		Use:   use,
		Short: short,
		Args:  cobra.ExactArgs(1),
		RunE: d.withDevCluster(func(ctx context.Context, cluster *devcluster.Cluster, arguments []string) error {
			if err := operation(cluster, ctx, arguments[0]); err != nil {
				return err
			}
			changed, err := cluster.GetNode(arguments[0])
			if err != nil {
				return err
			}
			return d.printTable(changed, formatDevNodes(changed))
		}),
	}
}

func (d *devCommands) newUpCommand() *cobra.Command {
	var options devcluster.Options
	command := &cobra.Command{
		Use:     "up",
		Short:   "Create a cluster or start its stopped nodes, and wait until it serves",
		Example: "  cowstore dev up --dir ./cluster\n  export " + configVariable + "=./cluster/admin.toml",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			cluster, err := d.openOrCreateCluster(command, options)
			if err != nil {
				return err
			}
			if err := cluster.Up(command.Context()); err != nil {
				return fmt.Errorf("%w (`cowstore dev down` stops the nodes that are running)", err)
			}
			if err := d.printNodes(cluster); err != nil || d.jsonOutput {
				return err
			}
			return d.printMessage(nil, "The cluster is serving. Set %s or --config to %s",
				configVariable, cluster.AdminConfigPath())
		},
	}
	command.Flags().IntVar(&options.CatalogCount, "catalogs", 3, "number of catalog replicas")
	command.Flags().IntVar(&options.BlockServerCount, "block-servers", 6, "number of block servers")
	command.Flags().IntVar(&options.ProxyCount, "proxies", 2, "number of proxies")
	command.Flags().Var((*sizeFlag)(&options.Capacity), "capacity", "limit on each store's allocated bytes")
	command.Flags().IntVar(&options.StoreCount, "stores", 0, "number of stores of each block server (default 1)")
	command.Flags().IntVar(&options.RackCount, "racks", 0, "number of racks, which get the nodes of each role in turn")
	command.Flags().BoolVar(&options.HasHardDisks, "hard-disks", false,
		"slow each store to 100 MB/s and 100 seeks/s, without a page cache")
	registerCreationFlags(command, &options.Settings, &options.Insecure)
	return command
}

// openOrCreateCluster refuses a flag that contradicts an existing cluster, instead of ignoring it.
func (d *devCommands) openOrCreateCluster(
	command *cobra.Command, options devcluster.Options,
) (*devcluster.Cluster, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	cluster, err := devcluster.Open(d.directory, executable)
	if errors.Is(err, devcluster.ErrNoCluster) {
		return devcluster.Create(d.directory, executable, options)
	} else if err != nil {
		return nil, err
	}
	for name, isEqual := range map[string]bool{
		"catalogs":      options.CatalogCount == cluster.Options.CatalogCount,
		"block-servers": options.BlockServerCount == cluster.Options.BlockServerCount,
		"proxies":       options.ProxyCount == cluster.Options.ProxyCount,
		"capacity":      options.Capacity == cluster.Options.Capacity,
		"stores":        max(options.StoreCount, 1) == max(cluster.Options.StoreCount, 1),
		"racks":         options.RackCount == cluster.Options.RackCount,
		"hard-disks":    options.HasHardDisks == cluster.Options.HasHardDisks,
		"set":           slices.Equal(options.Settings, cluster.Options.Settings),
		"insecure":      options.Insecure == cluster.Options.Insecure,
	} {
		if command.Flags().Changed(name) && !isEqual {
			return nil, newUsageError(
				"the cluster in %s was created with another --%s; pass only --dir, or choose a new directory",
				d.directory, name)
		}
	}
	return cluster, nil
}

func (d *devCommands) withDevCluster(run func(context.Context, *devcluster.Cluster, []string) error) runFunc {
	return func(command *cobra.Command, arguments []string) error {
		executable, err := os.Executable()
		if err != nil {
			return err
		}
		cluster, err := devcluster.Open(d.directory, executable)
		if err != nil {
			return err
		}
		return run(command.Context(), cluster, arguments)
	}
}

func (d *devCommands) printNodes(cluster *devcluster.Cluster) error {
	nodes, err := cluster.ListNodes()
	if err != nil {
		return err
	}
	return d.printTable(nodes, formatDevNodes(nodes...))
}

func formatDevNodes(nodes ...devcluster.Node) [][]string {
	rows := [][]string{{"NAME", "STATE", "PID", "ADDRESS", "METRICS", "LOG"}}
	for _, node := range nodes {
		state, pid := "stopped", "-"
		if node.Running {
			state, pid = "running", fmt.Sprint(node.PID)
		}
		rows = append(rows, []string{node.Name, state, pid, node.Address, node.MetricsAddress, node.LogFile})
	}
	return rows
}
