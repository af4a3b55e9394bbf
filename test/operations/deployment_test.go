package operations_test

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/test/clustertest"
)

var (
	shellBlockPattern     = regexp.MustCompile("(?s)```sh\n(.*?)```")
	machineAddressPattern = regexp.MustCompile(`10\.0\.\d+\.\d+`)
	namespaceFlags        = []string{"--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"}
)

// deploymentChecks run after the guide.
const deploymentChecks = `
# The mount has survived the restarts.
ssh -n alice@10.0.2.1 'cat cowstore/show/nodes.txt' | cmp - nodes.txt
# Metrics are on loopback only. Exit code 7 is a refused connection.
ssh -n root@10.0.0.1 'curl -fs http://127.0.0.1:9400/metrics' | grep 'cowstore_node_info{name="c1"'
test "$(curl -s http://10.0.0.1:9400/metrics; echo $?)" = 7
cowstore status | grep '4 of 4 up'

# Every catalog machine loses its directory, and is restored as docs/backup.md describes.
cowstore catalog backup-schedule --directory /mnt/backup/cowstore
grep ^catalog nodes.txt | while read -r role name host rack; do
  ssh -n "root@$host" "systemctl stop cowstore-catalog@$name && rm -r /var/lib/cowstore/$name &&
    tar -C /mnt -c backup" | tar -x
done
cowstore catalog restore "$(ls backup/cowstore/*.backup | tail -n 1)" --dir studio
grep ^catalog nodes.txt | while read -r role name host rack; do
  tar -C studio -c "$name" | ssh "root@$host" \
    "tar -C /var/lib/cowstore -x && chown -R cowstore: /var/lib/cowstore &&
    systemctl enable --now cowstore-catalog@$name"
done
cowstore status --wait --timeout 2m
cowstore verify --data
cowstore gc resume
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
	for _, match := range shellBlockPattern.FindAllStringSubmatch(readText(t, repositoryRoot+"/docs/deployment.md"), -1) {
		script += match[1]
	}
	require.NoError(t, os.WriteFile(filepath.Join(directory, "guide.sh"), []byte(script+deploymentChecks), 0o600))
	runProgram(t, exec.Command(repositoryRoot+"/scripts/release.sh", directory))

	addresses := slices.Compact(slices.Sorted(slices.Values(machineAddressPattern.FindAllString(script, -1))))
	ctx, cancel := context.WithTimeout(t.Context(), clustertest.Timeout)
	defer cancel()
	runProgram(t, exec.CommandContext(ctx, "unshare",
		slices.Concat(namespaceFlags, []string{"testdata/machines.sh", directory, "guide.sh"}, addresses)...))
}
