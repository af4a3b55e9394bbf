package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/timbrel-animation/cowstore/internal/cli/provision"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
	"github.com/timbrel-animation/cowstore/internal/network/config"
	"github.com/timbrel-animation/cowstore/internal/network/connection"
	"github.com/timbrel-animation/cowstore/internal/node"
)

type proxyReport struct {
	Name    string `json:"name"`
	Address string `json:"address"`
	Rack    string `json:"rack"`
	Up      bool   `json:"up"`
}

func newProxyCommand(app *application) *cobra.Command {
	return newGroupCommand("proxy", "Run, list and remove proxies",
		newRunCommand(app, config.LoadProxy, node.RunProxy), newProxyListCommand(app), newProxyRemoveCommand(app))
}

func newInitProxyCommand(app *application, directory *string) *cobra.Command {
	var proxy config.Proxy
	command := newInitNodeCommand(app, directory, func(
		authority *provision.Authority, options provision.NodeOptions,
	) error {
		return authority.AddProxy(options, proxy)
	})
	command.Use = "proxy NAME --address HOST:PORT"
	command.Short = "Write the configuration of a proxy, which joins the cluster when it starts"
	command.Example = "  cowstore init proxy p1 --dir studio --address 10.0.3.1:7420 --rack r1"
	command.Flags().StringVar(&proxy.Rack, "rack", "", "`NAME` of the rack")
	return command
}

func newProxyListCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:   "ls",
		Short: "List the proxies",
		Args:  cobra.NoArgs,
		RunE: app.withCluster(func(ctx context.Context, cluster *connection.Connection, _ []string) error {
			list, err := catalogclient.Call(ctx, cluster.Catalog, protocol.ListProxies, &protocol.Empty{})
			if err != nil {
				return err
			}
			reports, rows := []proxyReport{}, [][]string{{"NAME", "ADDRESS", "RACK", "STATE"}}
			for _, proxy := range list.Proxies {
				state := "down"
				if proxy.Up {
					state = "up"
				}
				reports = append(reports, proxyReport{proxy.Name, proxy.Address, proxy.Rack, proxy.Up})
				rows = append(rows, []string{proxy.Name, proxy.Address, proxy.Rack, state})
			}
			return app.printTable(reports, rows)
		}),
	}
}

func newProxyRemoveCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:   "remove NAME",
		Short: "Take a proxy out of the cluster",
		Long: "Take a proxy out of the cluster. Its clients move to other proxies, every node refuses its certificate,\n" +
			"and its process exits. The name cannot be used again.",
		Args: cobra.ExactArgs(1),
		RunE: app.withCluster(func(ctx context.Context, cluster *connection.Connection, arguments []string) error {
			request := &protocol.RemoveProxyRequest{Name: arguments[0]}
			if _, err := catalogclient.CallMutation(ctx, cluster.Catalog, protocol.RemoveProxy, request); err != nil {
				return err
			}
			return app.printMessage(map[string]string{"name": request.Name}, "Removed proxy %s.", request.Name)
		}),
	}
}
