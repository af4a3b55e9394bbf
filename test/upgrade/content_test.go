package upgrade_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/test/clustertest"
)

// dataset is a directory with history, a deleted file and a quota, and a user of the same name who may read it.
type dataset struct {
	*fixture
	replacer *strings.Replacer
	// versions maps the versions of /NAME/scene to their content.
	versions map[uint64]string
	deleted  string
}

// writeDataset runs the commands that both releases have, also with the arguments for which their results may differ.
func (f *fixture) writeDataset(program release, name string) *dataset {
	d := &dataset{fixture: f, replacer: strings.NewReplacer("NAME", name), versions: map[uint64]string{}}
	scene := d.writeInput(5*clustertest.BlockSize + 1)
	d.recordVersion(program, "put NAME.input /NAME/scene", scene)
	patch := d.writeInput(100)
	d.recordVersion(program, "patch /NAME/scene --write 0=NAME.input", patch+scene[len(patch):])
	d.deleted = d.writeInput(2 * clustertest.BlockSize)
	d.runTemplates(program,
		"put NAME.input /NAME/deleted", "rm /NAME/deleted", "quota set /NAME 1GiB",
		"user add NAME --output NAME.toml", "grant NAME write /NAME", "clone /NAME/scene /NAME/clone --config NAME.toml",
		"grant NAME read /NAME", "renew-certificate --config NAME.toml",
		"user add NAME-revoked --output NAME-revoked.toml", "user revoke NAME-revoked",
		"patch /NAME/clone --merge --write 1MiB=NAME.input", "mkdir /NAME/empty",
		"clone -r /NAME /NAME-a", "clone -r /NAME /NAME-b", "rm /NAME-a/clone", "rm -r /NAME-b", "mv /NAME-a /NAME-b",
		"rm -r /NAME-b", "restore -r /NAME-b", "mv /NAME/clone /NAME-b/scene --force", "config set repair_delay=31s",
		"ls /NAME", "history /NAME/scene", "du /NAME", "quota ls", "user ls", "audit", "server ls", "status")
	return d
}

// runTemplates is runCommands after replacing NAME.
func (d *dataset) runTemplates(program release, templates ...string) (output string) {
	d.t.Helper()
	for _, template := range templates {
		output = d.runCommands(program, d.replacer.Replace(template))
	}
	return output
}

// writeInput fills the local file NAME.input.
func (d *dataset) writeInput(size int) string {
	content := clustertest.GenerateContent(size)
	require.NoError(d.t, os.WriteFile(filepath.Join(d.directory, d.replacer.Replace("NAME.input")), content, 0o600))
	return string(content)
}

func (d *dataset) recordVersion(program release, template, expected string) {
	var info struct{ Version uint64 }
	require.NoError(d.t, json.Unmarshal([]byte(d.runTemplates(program, template+" --json")), &info))
	d.versions[info.Version] = expected
}

// requireIntact requires a retention that has not passed.
func (d *dataset) requireIntact() {
	for version, expected := range d.versions {
		content := d.runTemplates(current, fmt.Sprintf("get /NAME/scene - --config NAME.toml --version %d", version))
		require.True(d.t, content == expected, "content of version %d", version)
	}
	content := d.runTemplates(current, "restore /NAME/deleted", "get /NAME/deleted -")
	require.True(d.t, content == d.deleted, "content of the deleted file")
	for template, pattern := range map[string]string{
		"patch /NAME/scene --truncate 2GiB": "quota",
		"rm /NAME/scene --config NAME.toml": "write",
		"ls / --config NAME-revoked.toml":   "revoked",
	} {
		d.requireFailure(current, d.replacer.Replace(template), exitRefused, pattern)
	}
}
