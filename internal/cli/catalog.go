package cli

import "github.com/spf13/cobra"

func newCatalogCommand(app *application) *cobra.Command {
	return newGroupCommand("catalog", "Run and manage catalog replicas",
		newCatalogRunCommand(app),
		newCatalogListCommand(app),
		newCatalogAddCommand(app),
		newCatalogRemoveCommand(app),
		newCatalogTrustDiskCommand(app),
		newCatalogBackupCommand(app),
		newCatalogBackupScheduleCommand(app),
		newCatalogRestoreCommand(app),
	)
}
