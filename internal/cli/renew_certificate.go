package cli

import (
	"github.com/spf13/cobra"

	"github.com/timbrel-animation/cowstore/internal/catalogclient"
	"github.com/timbrel-animation/cowstore/internal/config"
	"github.com/timbrel-animation/cowstore/internal/connection"
	"github.com/timbrel-animation/cowstore/internal/pki"
	"github.com/timbrel-animation/cowstore/internal/protocol"
)

func newRenewCertificateCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:   "renew-certificate",
		Short: "Replace the key and certificate in a user's or a node's configuration file",
		Long: "Replace the key and certificate in the file that --config names. Run it as the file's owner, before the " +
			"certificate expires.\n" +
			"A running node presents the new certificate from its next connection on.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			path, err := app.getConfigPath()
			if err != nil {
				return err
			}
			err = config.ReplaceCertificate(path, func(client config.Client) (pki.KeyPair, error) {
				cluster, err := connection.Open(client, app.timeout)
				if err != nil {
					return pki.KeyPair{}, err
				}
				defer cluster.Close()
				issued, err := catalogclient.Call(command.Context(), cluster.Catalog, protocol.RenewCertificate, &protocol.Empty{})
				return pki.KeyPair{Certificate: issued.GetCertificate(), Key: issued.GetKey()}, err
			})
			if err != nil {
				return err
			}
			return app.printMessage(map[string]string{"config": path}, "Renewed the certificate in %s.", path)
		},
	}
}
