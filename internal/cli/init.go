package cli

import (
	"cmp"
	"errors"
	"net"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/cli/provision"
	"github.com/timbrel-animation/cowstore/internal/network/config"
)

// registerDirectoryFlag adds the required --dir to a command and its subcommands.
func registerDirectoryFlag(command *cobra.Command, directory *string) {
	command.PersistentFlags().Func("dir", "the cluster's `DIRECTORY` (required)", func(text string) (err error) {
		if text == "" {
			return errors.New("the directory name is empty")
		}
		*directory, err = filepath.Abs(text)
		return cmp.Or(checkDirectoryFlag(text), err)
	})
	_ = command.MarkPersistentFlagRequired("dir")
}

// checkDirectoryFlag refuses a path that would create an unintended directory, perhaps on another disk.
func checkDirectoryFlag(path string) error {
	if strings.HasPrefix(path, "~") {
		return errcode.InvalidArgument.Errorf("~ is not expanded in %q: use an absolute path", path)
	}
	return checkTrimmed("directory", path)
}

// checkTrimmed refuses a value with the line ending or the byte order mark of the file that it was read from.
func checkTrimmed(name, value string) error {
	if strings.Trim(strings.TrimSpace(value), "\ufeff") != value {
		return errcode.InvalidArgument.Errorf("%s=%q begins or ends with whitespace or a byte order mark", name, value)
	}
	return nil
}

// registerCreationFlags adds the flags that `init` and `dev up` share.
func registerCreationFlags(command *cobra.Command, assignments *[]string, insecure *bool) {
	command.Flags().StringArrayVar(assignments, "set", nil, "an initial setting, as `NAME=VALUE` (repeatable)")
	command.Flags().BoolVar(insecure, "insecure", false, "turn off TLS and authentication for the whole cluster")
}

func registerMetricsFlag(command *cobra.Command, address *string) {
	command.Flags().StringVar(address, "metrics-address", "",
		"`[HOST]:PORT` for metrics, health and profiles (default: 127.0.0.1, at the node's port plus 2000)")
}

func newInitCommand(app *application) *cobra.Command {
	var directory, inventoryPath string
	var options provision.InventoryOptions
	command := &cobra.Command{
		Use:   "init --dir DIRECTORY (--inventory FILE | --catalog NAME=HOST:PORT...)",
		Short: "Create a cluster for real machines, or the configuration of a new node",
		Long: `Create a cluster for real machines in DIRECTORY:

  authority.toml  the CA key, needed only to add nodes and users; keep it off the servers
  admin.toml      the administrator's configuration
  NAME/           for each catalog replica, its node.toml and its bootstrapped data directory

Move each NAME/ to its machine and run ` + "`cowstore catalog run --config NAME/node.toml`" + ` there.
Then add block servers with ` + "`cowstore init block-server`, and proxies with `cowstore init proxy`." + `

--inventory creates every node at once or, in an existing cluster, the new ones. Each line of FILE is

  catalog|block-server|proxy  NAME  HOST[:PORT]  RACK  [STORE[=CAPACITY]]...`,
		Example: "  cowstore init --dir studio --catalog c1=10.0.0.1:7400 --catalog c2=10.0.0.2:7400 --catalog " +
			"c3=10.0.0.3:7400",
		Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			if len(options.Catalogs) == 0 {
				return app.applyInventory(directory, inventoryPath, options)
			}
			return app.createCluster(directory, options.ClusterOptions)
		},
	}
	registerDirectoryFlag(command, &directory)
	registerCreationFlags(command, &options.Settings, &options.Insecure)
	command.Flags().Func("catalog", "a catalog replica, as `NAME=HOST:PORT` (repeatable; use 3 or 5)",
		func(text string) error {
			name, address, isValid := strings.Cut(text, "=")
			if !isValid {
				return errors.New("expected NAME=HOST:PORT")
			}
			options.Catalogs = append(options.Catalogs, provision.NodeOptions{Name: name, Address: address})
			return nil
		})
	command.Flags().StringVar(&inventoryPath, "inventory", "", "`FILE` that lists the nodes, or - for stdin")
	command.Flags().BoolVar(&options.HasPublicMetrics, "public-metrics", false,
		"with --inventory, serve each node's metrics on all of its addresses, at its port plus 2000")
	registerMetricsFlag(command, &options.MetricsAddress)
	command.MarkFlagsOneRequired("catalog", "inventory")
	command.MarkFlagsMutuallyExclusive("catalog", "inventory")
	command.MarkFlagsMutuallyExclusive("catalog", "public-metrics")
	command.MarkFlagsMutuallyExclusive("metrics-address", "public-metrics")
	command.AddCommand(newInitBlockServerCommand(app, &directory), newInitCatalogCommand(app, &directory),
		newInitProxyCommand(app, &directory))
	return command
}

func (a *application) createCluster(directory string, options provision.ClusterOptions) error {
	authority, err := provision.CreateCluster(directory, options)
	if err != nil {
		return err
	}
	// The replicas will run on other machines, where this one's restart markers are of no use.
	if err := authority.RemoveMarkers(); err != nil {
		return err
	}
	adminPath := filepath.Join(directory, provision.AdminFileName)
	nodePaths, nodeRows := listCatalogConfigs(directory, authority.Members)
	rows := append([][]string{{"Cluster ID:", authority.ClusterID}, {"Administrator:", adminPath}}, nodeRows...)
	return a.printTable(map[string]any{
		"cluster_id": authority.ClusterID, "admin_config": adminPath, "node_configs": nodePaths,
	}, rows)
}

// listCatalogConfigs returns the paths of the members' configurations, by name and as table rows.
func listCatalogConfigs(directory string, members []config.Member) (pathByName map[string]string, rows [][]string) {
	pathByName = map[string]string{}
	for _, member := range members {
		pathByName[member.Name] = provision.GetNodeConfigPath(directory, member.Name)
		rows = append(rows, []string{"Catalog replica:", pathByName[member.Name]})
	}
	return pathByName, rows
}

func newInitCatalogCommand(app *application, directory *string) *cobra.Command {
	var rack string
	command := newInitNodeCommand(app, directory, func(
		authority *provision.Authority, options provision.NodeOptions,
	) error {
		options.Rack = rack
		return authority.AddCatalog(options)
	})
	command.Flags().StringVar(&rack, "rack", "", "`NAME` of the rack")
	command.Use = "catalog NAME --address HOST:PORT"
	command.Short = "Write the configuration of a catalog replica that `cowstore catalog add` then adds"
	return command
}

func newInitBlockServerCommand(app *application, directory *string) *cobra.Command {
	var server config.BlockServer
	command := newInitNodeCommand(app, directory, func(
		authority *provision.Authority, options provision.NodeOptions,
	) error {
		if err := cmp.Or(checkTrimmed("machine", server.Machine), checkTrimmed("rack", server.Rack)); err != nil {
			return err
		}
		// Servers on one host share a failure domain by default, so that a block's copies never share a machine.
		host, _, _ := net.SplitHostPort(options.Address)
		server.Machine = cmp.Or(server.Machine, host, options.Name)
		return authority.AddBlockServer(options, server)
	})
	command.Use = "block-server NAME --address HOST:PORT --store DIRECTORY..."
	command.Short = "Write the configuration of a block server, which joins the cluster when it starts"
	command.Example = "  cowstore init block-server b1 --dir studio --address 10.0.1.1:7410 --rack r1 --store " +
		"/srv/disk1 --store /srv/disk2"
	flags := command.Flags()
	flags.StringVar(&server.Machine, "machine", "", "`NAME` of the machine (default: the host of --address)")
	flags.StringVar(&server.Rack, "rack", "", "`NAME` of the rack")
	flags.Var((*sizeFlag)(&server.CacheSize), "cache-size", "memory for caches")
	flags.Func("store", "one disk, as `DIRECTORY[=CAPACITY]` on the server (repeatable)", func(text string) error {
		store, err := provision.ParseStore(text)
		server.Stores = append(server.Stores, store)
		return cmp.Or(checkTrimmed("directory", store.Directory), err)
	})
	_ = command.MarkFlagRequired("store")
	return command
}

func newInitNodeCommand(
	app *application, directory *string, addNode func(*provision.Authority, provision.NodeOptions) error,
) *cobra.Command {
	var options provision.NodeOptions
	command := &cobra.Command{
		Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error {
			options.Name = arguments[0]
			authority, err := provision.Open(*directory)
			if err != nil {
				return err
			}
			if err := addNode(authority, options); err != nil {
				return err
			}
			path := provision.GetNodeConfigPath(*directory, options.Name)
			return app.printMessage(map[string]string{"name": options.Name, "config": path}, "%s", path)
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.Address, "address", "", "`HOST:PORT` at which clients and other nodes reach it (required)")
	flags.StringVar(&options.ListenAddress, "listen-address", "", "`[HOST]:PORT` to listen on (default: --address)")
	registerMetricsFlag(command, &options.MetricsAddress)
	_ = command.MarkFlagRequired("address")
	return command
}
