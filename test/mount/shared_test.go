package mount_test

import (
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/test/clustertest"
)

func TestSharedMount(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("acting as several users requires root")
	}
	clustertest.RequirePrograms(t, "setpriv", "python3")
	cluster := startCluster(t, "retention=1h")
	for name, run := range map[string]func(*testing.T, *mount){
		"a local file system's permissions": testLocalPermissions,
		"other clients' entries":            testOwnersOfOtherClients,
		"another machine's chmod":           testRemotePermissionChange,
		"a reopen after a chmod":            testReopenAfterRemotePermissionChange,
		"a killed mount":                    testSharedRecovery,
		"snapshots":                         testSharedSnapshots,
		"fstab":                             testFstab,
	} {
		t.Run(name, func(t *testing.T) { run(t, startMount(t, cluster, "--allow-other")) })
	}
}

// runAsUser returns the output of a script, including its errors.
func (m *mount) runAsUser(userID, script string) string {
	return m.runScript(fmt.Sprintf("setpriv --reuid=%s --regid=%[1]s --clear-groups sh -c '%s' || true", userID, script))
}

func testLocalPermissions(t *testing.T, m *mount) {
	script, err := filepath.Abs("testdata/shared_permissions.sh")
	require.NoError(t, err)
	expected := m.runScript(`cd "$LOCAL"; chmod 755 .; bash ` + script)
	require.Contains(t, expected, "./project/shot d 2770 2001:3000")
	require.Equal(t, expected, m.runScript("bash "+script))

	const listOwners = `find . -mindepth 1 -printf '%p %y %m %U:%G\n' | sort`
	require.True(t, strings.HasSuffix(expected, m.startPeer("--allow-other").runScript(listOwners)))
	require.Equal(t, "0:0", m.startPeer().runScript("stat -c %u:%g project/scene"))
	require.Regexp(t, `UID: +2001\nGID: +3000\n`, m.cluster.MustRun(t, "stat", m.root+"/project/scene"))
}

func testOwnersOfOtherClients(t *testing.T, m *mount) {
	m.putContent("unowned", "")
	m.runScript("mkdir home; chown 2001:3000 home; echo old > home/given; chown 2002 home/given")
	m.putContent("home/implicit/put", "")
	m.putContent("home/given", "new")
	m.startPeer().runScript("cp home/given home/copy; mv unowned home/moved")
	m.cluster.MustRun(t, "clone", "-r", m.root+"/home", m.root+"/clone")
	m.cluster.MustRun(t, "rm", m.root+"/clone/given")
	m.cluster.MustRun(t, "restore", m.root+"/clone/given")
	m.update(func(transaction *cowstore.Transaction) error {
		return transaction.SetAttributes(m.root+"/clone/copy",
			cowstore.WithOwnership(cowstore.Ownership{GroupID: new(uint32(7))}))
	})
	require.Equal(t, "2001:3000 2001:3000 2002:0 2001:7 0:0",
		m.runScript("cd clone; echo $(stat -c %u:%g implicit implicit/put given copy moved)"))
}

// testReopenAfterRemotePermissionChange opens through /proc, which sends no LOOKUP.
func testReopenAfterRemotePermissionChange(t *testing.T, m *mount) {
	peer := m.startPeer()
	const script = `python3 - %s <<'PYTHON'
import os, sys
for flags in os.O_RDONLY, os.O_WRONLY | os.O_TRUNC:
    for mode in 0o600, 0o676:
        os.chmod(sys.argv[1], 0o666)
        descriptor = os.open("scene", os.O_PATH)
        os.chmod(sys.argv[1], mode)
        os.seteuid(2002)
        try:
            os.close(os.open(f"/proc/self/fd/{descriptor}", flags))
            print("opened", end=" ")
        except PermissionError:
            print("refused", end=" ")
        os.seteuid(0)
        print(os.stat("scene").st_size)
PYTHON`
	peer.runScript("echo -n secret > scene")
	require.Equal(t, "refused 6\nopened 6\nrefused 6\nopened 0", m.runScript(fmt.Sprintf(script, peer.getPath("scene"))))
}

func testRemotePermissionChange(t *testing.T, m *mount) {
	peer := m.startPeer("--allow-other")
	peer.runScript("mkdir directory; echo secret > directory/file")
	require.Equal(t, "secret\nsecret", m.runAsUser("2001", "cat directory/file directory/.cowstore-versions/file/*"))
	peer.runScript("chmod 600 directory/file; chmod 711 directory")
	require.Regexp(t, `^(.*Permission denied\n?){3}$`,
		m.runAsUser("2001", "cat directory/file directory/.cowstore-versions/file/*; ls directory/.cowstore-versions"))
	peer.runScript("chown 2001 directory/file")
	require.Equal(t, "secret", m.runAsUser("2001", "cat directory/file"))
}

func testSharedSnapshots(t *testing.T, m *mount) {
	m.runScript("mkdir -m 700 home; echo private > home/file; echo own > file; chmod 600 file; chown -R 2001 home file")
	m.createSnapshot("", "daily")
	for prefix, served := range map[string]*mount{
		".cowstore-snapshots/daily": m, ".": m.startPeer("--allow-other", "--snapshot", "daily"),
	} {
		script := fmt.Sprintf("cat %s/home/file %[1]s/file home/.cowstore-snapshots/daily/file", prefix)
		require.Contains(t, served.runAsUser("2001", script), "private\nown\n")
		require.Regexp(t, `^(.*Permission denied\n?){3}$`, served.runAsUser("2002", script))
	}
}

func testSharedRecovery(t *testing.T, m *mount) {
	m.runScript("echo old > file; chown 2001:3000 file; chmod 600 file")
	m.beginSave("file", "unsaved")
	require.NoError(t, m.process.Process.Signal(syscall.SIGKILL))
	require.Error(t, m.process.Wait())
	m.start(m.newCommand("--allow-other"))
	require.Equal(t, "unsaved", m.waitForSingleMatch("file.recovered-*"))
	require.Equal(t, "unsaved", m.runAsUser("2001", "cat file.recovered-*"))
	require.Contains(t, m.runAsUser("2002", "cat file.recovered-*"), "Permission denied")
}

func testFstab(t *testing.T, m *mount) {
	clustertest.RequirePrograms(t, "unshare", "mount.fuse3")
	if output, err := exec.Command("unshare", "--mount", "true").CombinedOutput(); err != nil {
		t.Skipf("the test requires a mount namespace: %s", output)
	}
	output, err := exec.CommandContext(t.Context(), "unshare", "--mount", "bash", "-eux", "testdata/fstab.sh",
		clustertest.Executable, m.cluster.AdminConfigPath(), m.root, t.TempDir()).CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Equal(t, "saved\n2001", m.runScript("cat file; stat -c %u file"))
}

func TestAbsoluteSymlinksResolveOnMountsAndInTheCLI(t *testing.T) {
	studio := newMount(t, startCluster(t))
	configuration, err := os.ReadFile(studio.cluster.AdminConfigPath())
	require.NoError(t, err)
	configPath := filepath.Join(t.TempDir(), "artist.toml")
	require.NoError(t, os.WriteFile(configPath,
		append([]byte("mount_point = '"+studio.directory+"/'\n"), configuration...), 0o600))
	elsewhere := studio.startPeer("--config", configPath)
	studio.start(studio.newCommand("--config", configPath, "--root", "/"))

	elsewhere.runScript(`mkdir assets; echo texture > assets/file; ln -s "$PWD/assets" link; ln -s "$PWD-2/file" outside`)
	expectedTarget := path.Join(studio.directory, studio.root, "assets")
	require.Equal(t, expectedTarget+"\ntexture", studio.runScript("cd ."+studio.root+"; readlink link; cat link/file"))
	require.Equal(t, elsewhere.getPath("assets")+"\n"+elsewhere.directory+"-2/file\ntexture",
		elsewhere.runScript(`[ $(stat -c %s link) = $(readlink -n link | wc -c) ]; readlink link outside; cat link/file`))
	require.Equal(t, "texture\n", studio.cluster.MustRun(t, "get", studio.root+"/link/file", "-", "--config", configPath))
	studio.cluster.MustFail(t, 3, "get", studio.root+"/link/file", "-")
}
