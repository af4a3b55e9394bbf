package mount_test

import (
	"os"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestModeBits(t *testing.T) {
	runScenarios(t, map[string]func(*testing.T, *mount){
		"a read-only file":                  testReadOnlyFile,
		"a working directory's remote mode": testWorkingDirectoryMode,
		"mknod of a regular file":           testMknodOfRegularFile,
		"a busy directory's execute bit":    testSearchOfBusyWorkingDirectory,
	})
}

// runWithoutOverride runs a Python program to which mode bits apply. Its print_errno(function, ...) prints the name of
// a call's errno, or OK.
func (m *mount) runWithoutOverride(program string) string {
	launcher := ""
	if os.Geteuid() == 0 {
		launcher = "setpriv --bounding-set=-dac_override --inh-caps=-dac_override"
	}
	return m.runScript(launcher + ` python3 -c '
import errno, os
def print_errno(function, *arguments):
    try:
        function(*arguments)
        print("OK")
    except OSError as error:
        print(errno.errorcode[error.errno])
` + program + "'")
}

func testReadOnlyFile(t *testing.T, m *mount) {
	m.putContent("file", "content")
	require.Equal(t, "EACCES\nOK\nEACCES\nENOTSUP\nENOTSUP", m.runWithoutOverride(`
descriptor = os.open("file", os.O_WRONLY)
os.chmod("file", 0o444)
print_errno(os.truncate, "file", 0)
print_errno(os.ftruncate, descriptor, 3)
print_errno(os.setxattr, "file", "user.note", b"")
print_errno(os.setxattr, "file", "system.nfs4_acl", b"")
print_errno(os.removexattr, "file", "system.nfs4_acl")
os.close(descriptor)`))
	require.Equal(t, "con", m.getContent("file"))
}

func testWorkingDirectoryMode(t *testing.T, m *mount) {
	m.putContent("published/asset", "")
	require.Equal(t, "EACCES\nOK", m.runWithoutOverride(`
os.chdir("published")
for mode in 0o555, 0o755:
    os.chmod("`+m.startPeer().getPath("published")+`", mode)
    print_errno(os.unlink, "asset")`))
}

func testMknodOfRegularFile(t *testing.T, m *mount) {
	require.NoError(t, unix.Mknod(m.getPath("file"), unix.S_IFREG|0o600, 0))
	require.ErrorIs(t, unix.Mknod(m.getPath("file"), unix.S_IFREG|0o600, 0), unix.EEXIST)
	require.EqualValues(t, unix.S_IFREG|0o600, m.statName("file").Mode)
	require.Empty(t, m.getContent("file"))
}

// Each chmod keeps the directory busy, so the mount has no copy of it.
func testSearchOfBusyWorkingDirectory(t *testing.T, m *mount) {
	const roundCount = 10
	m.putContent("shot/scene", "")
	require.Equal(t, strings.Repeat("OK\nEACCES\nEACCES\n", roundCount), m.runWithoutOverride(`
os.chdir("shot")
for mode in [0o700, 0o600] * `+strconv.Itoa(roundCount)+`:
    os.chmod("`+m.startPeer().getPath("shot")+`", mode)
    print_errno(os.stat, "scene")
    if mode == 0o600:
        print_errno(os.stat, "absent")`)+"\n")
}
