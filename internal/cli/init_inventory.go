package cli

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/timbrel-animation/cowstore/internal/cli/provision"
)

// maxListedMistakes keeps a file that is no inventory from filling the terminal.
const maxListedMistakes = 50

func (a *application) applyInventory(directory, path string, options provision.InventoryOptions) error {
	input := a.stdin
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		input = file
	}
	authority, names, err := provision.ApplyInventory(directory, input, options)
	if invalid, isInvalid := errors.AsType[*provision.InventoryError](err); isInvalid {
		for _, mistake := range invalid.Mistakes[:min(len(invalid.Mistakes), maxListedMistakes)] {
			fmt.Fprintln(a.stderr, escapeText(fmt.Sprintf("%s: %.500s", path, mistake)))
		}
		return newUsageError("nothing was created, because %s has mistakes: %d", path, len(invalid.Mistakes))
	} else if err != nil {
		return err
	}
	adminPath, pathByName := filepath.Join(directory, provision.AdminFileName), map[string]string{}
	for _, name := range names {
		pathByName[name] = provision.GetNodeConfigPath(directory, name)
	}
	created := "none; each was created earlier"
	if len(names) > 0 {
		created = formatNames(names)
	}
	return a.printTable(
		map[string]any{"cluster_id": authority.ClusterID, "admin_config": adminPath, "node_configs": pathByName},
		[][]string{{"Cluster ID:", authority.ClusterID}, {"Administrator:", adminPath}, {"New nodes:", created}})
}
