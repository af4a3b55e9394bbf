package cli

import (
	"github.com/spf13/cobra"

	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/auth"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
	"github.com/timbrel-animation/cowstore/internal/network/config"
	"github.com/timbrel-animation/cowstore/internal/network/connection"
)

func newRenewCertificateCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:   "renew-certificate",
		Short: "Replace the key and certificate in a user's or a node's configuration file",
		Long: "Replace the key and certificate in the file that --config names. Run it as the file's owner, before the " +
			"certificate expires.\n" +
			"A running node presents the new certificate from its next connection on.\n" +
			"From feature level 3 on, it also replaces a catalog replica's ca_key by a key that its removal revokes.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			path, err := app.getConfigPath()
			if err != nil {
				return err
			}
			err = config.ReplaceCertificate(path, func(client config.Client) (auth.KeyPair, bool, error) {
				cluster, err := connection.Open(client, app.timeout)
				if err != nil {
					return auth.KeyPair{}, false, err
				}
				defer cluster.Close()
				issued, err := catalogclient.Call(command.Context(), cluster.Catalog, protocol.RenewCertificate, &protocol.Empty{})
				return auth.KeyPair{Certificate: issued.GetCertificate(), Key: issued.GetKey()},
					feature.Decode(issued.GetFeatureLevel()) >= feature.Level3, err
			})
			if err != nil {
				return err
			}
			return app.printMessage(map[string]string{"config": path}, "Renewed the certificate in %s.", path)
		},
	}
}
