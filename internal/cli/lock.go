package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/timbrel-animation/cowstore"
)

func newLockCommand(app *application) *cobra.Command {
	list := &cobra.Command{
		Use:   "ls [PATH]",
		Short: "List the locks on the files at or below a path, and their holders",
		Args:  cobra.MaximumNArgs(1),
		RunE:  app.withClient(app.listLocks),
	}
	return newGroupCommand("lock", "List file locks", list)
}

func (a *application) listLocks(ctx context.Context, client *cowstore.Client, arguments []string) error {
	locks := []cowstore.LockInfo{}
	rows := [][]string{{"PATH", "MODE", "KIND", "BYTES", "USER", "HOST", "PID", "LEASE"}}
	for lock, err := range client.ListLocks(ctx, append(arguments, "/")[0]) {
		if err != nil {
			return err
		}
		lastByte := "end"
		if lock.Length > 0 {
			lastByte = fmt.Sprint(lock.Offset + lock.Length - 1)
		}
		locks = append(locks, lock)
		rows = append(rows, []string{
			lock.Path, string(lock.Mode), string(lock.Kind), fmt.Sprintf("%d-%s", lock.Offset, lastByte),
			lock.User, lock.Host, fmt.Sprint(lock.ProcessID), fmt.Sprint(lock.Lease),
		})
	}
	return a.printTable(locks, rows)
}
