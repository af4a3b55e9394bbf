package operations_test

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/test/clustertest"
)

var (
	shellBlockPattern     = regexp.MustCompile("(?s)```sh\n(.*?)```")
	machineAddressPattern = regexp.MustCompile(`10\.0\.\d+\.\d+`)
	nodeStartPattern      = regexp.MustCompile(`.*while read.*\n  tar -C studio(?s:.*?)\ndone.*`)
	putCommandPattern     = regexp.MustCompile(`(?m)^cowstore put .*\n`)
	namespaceFlags        = []string{"--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"}
)

// hostListConversion gives nodes.txt a byte order mark, CRLF line endings and no final line ending.
const hostListConversion = `printf '\xEF\xBB\xBF%s' "$(sed '$!s/$/\r/' nodes.txt)" > nodes.txt
`

// deploymentChecks run after the guide.
const deploymentChecks = `
# The mount has survived the restarts.
ssh -n alice@10.0.2.1 'cat cowstore/show/nodes.txt' | cmp - nodes.txt
# Metrics are on loopback only. Exit code 7 is a refused connection.
ssh -n root@10.0.0.1 'curl -fs http://127.0.0.1:9400/metrics' | grep 'cowstore_node_info{name="c1"'
test "$(curl -s http://10.0.0.1:9400/metrics; echo $?)" = 7
cowstore status | grep '4 of 4 up'
cowstore status | grep 'Proxies: *2 of 2 up'
cowstore status | grep 'Racks: *4 of 4 without'
test "$(wc -l < "$archive.done")" = 4
cowstore catalog ls | grep -w c1

# Every catalog machine loses its directory, and is restored as docs/operations/backup.md describes.
cowstore catalog backup-schedule --directory /mnt/backup/cowstore
for name in a b c d e; do cowstore mkdir /lost-$name; done
exported_sequence=$(cowstore audit --limit 1 | awk 'END {print $1}')
list_nodes | grep ^catalog | while read -r role name host rack; do
  ssh -n "root@$host" "systemctl stop cowstore-catalog@$name && rm -r /var/lib/cowstore/$name &&
    tar -C /mnt -c backup" | tar -x
done
cowstore catalog restore "$(ls backup/cowstore/*.backup | tail -n 1)" --dir studio
list_nodes | grep ^catalog | while read -r role name host rack; do
  tar -C studio -c "$name" | ssh "root@$host" \
    "tar -C /var/lib/cowstore -x && chown -R cowstore: /var/lib/cowstore &&
    systemctl enable --now cowstore-catalog@$name"
done
cowstore status --wait --timeout 2m
cowstore verify --data
cowstore gc resume
cowstore mkdir /after-restore
cowstore audit --after "$exported_sequence" | grep /after-restore
ssh -n alice@10.0.2.1 'cat cowstore/show/hello.txt' | grep hello
`

// The test builds the release archive, and runs the guide's commands on machines that have only a private network.
func TestDeploymentGuide(t *testing.T) {
	clustertest.RequirePrograms(t, "unshare", "nsenter", "setpriv", "ip", "curl", "fusermount3",
		"systemd-analyze", "systemd-sysusers")
	probe := exec.Command("unshare",
		append(namespaceFlags, "sh", "-c", "ip link add probe type bridge && : < /dev/fuse")...)
	if output, err := probe.CombinedOutput(); err != nil {
		t.Skipf("this test needs root, namespaces and FUSE: %s", output)
	}
	// The time of each command tells a hang from a slow machine.
	directory, script := t.TempDir(), "PS4='+ ${SECONDS}s '\n"
	guide := readText(t, repositoryRoot+"/docs/operations/deployment.md")
	for _, match := range shellBlockPattern.FindAllStringSubmatch(guide, -1) {
		script += match[1]
	}
	script = strings.Replace(script, "\nEOF\n", "\nEOF\n"+hostListConversion, 1)
	// The put is repeated, as for a later block server.
	script += putCommandPattern.FindString(script)
	// Step 4 is repeated with another directory for c1, as after a second restore.
	script += deploymentChecks + "rm -r studio/c[123]/*; touch studio/c1/second\n" +
		nodeStartPattern.FindString(script) + " || true\n" +
		"test -e studio/c1/second\nssh -n root@10.0.0.1 'test ! -e /var/lib/cowstore/c1/second'\n"
	require.NoError(t, os.WriteFile(filepath.Join(directory, "guide.sh"), []byte(script), 0o600))
	runProgram(t, exec.Command(repositoryRoot+"/scripts/release.sh", directory))

	addresses := slices.Compact(slices.Sorted(slices.Values(machineAddressPattern.FindAllString(script, -1))))
	ctx, cancel := context.WithTimeout(t.Context(), clustertest.Timeout)
	defer cancel()
	runProgram(t, exec.CommandContext(ctx, "unshare",
		slices.Concat(namespaceFlags, []string{"testdata/machines.sh", directory, "guide.sh"}, addresses)...))
}
