package mount_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// TestParentFollowsAnotherMachinesMove runs each script in a working directory that has just moved from old/parent to
// new/parent. Each prints "new".
func TestParentFollowsAnotherMachinesMove(t *testing.T) {
	scenarios := map[string]func(*testing.T, *mount){"an open directory": testParentOfOpenDirectory}
	for name, script := range map[string]string{
		"a cached name":   `cat ../label`,
		"an absent name":  `cat ../only_new`,
		"a grandparent":   `cat ../../parent/label`,
		"a listing":       `ls .. | sed -n s/only_//p`,
		"chdir":           `cd -P ..; cat label`,
		"an absolute one": `mkdir "$MOUNT"/old/{,parent/}made; cat "$MOUNT/new/parent/label"`,
		"getcwd without a request": `until [[ $(env pwd -P) == */new/parent/moved ]]; do sleep 0.05; done
			echo new > ../result; cat "$PEER/new/parent/result"`,
	} {
		scenarios[name] = func(t *testing.T, m *mount) {
			require.Equal(t, "new", m.runScript("PEER="+m.startPeer().directory+`
				for age in old new; do mkdir -p $age/parent; echo $age | tee $age/parent/label > $age/parent/only_$age; done
				mkdir old/parent/moved; cd old/parent/moved
				mv "$PEER/old/parent/moved" "$PEER/new/parent/"
				`+script))
		}
	}
	runScenarios(t, scenarios)
}

func testParentOfOpenDirectory(t *testing.T, m *mount) {
	m.putContent("old/moved/frame", "")
	m.putContent("new/label", "new")
	moved := int(m.openFile("old/moved", os.O_RDONLY).Fd())
	m.renameEntries("old/moved", "new/moved")
	var attributes unix.Stat_t
	require.NoError(t, unix.Fstatat(moved, "../label", &attributes, 0))
	require.Equal(t, m.statName("new/label").Ino, attributes.Ino)
}
