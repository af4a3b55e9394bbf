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

// Each command either fails with ESTALE, and then succeeds when it is repeated, or applies to the new parent at once.
func TestChangeNeverAppliesToFormerParent(t *testing.T) {
	scenarios := map[string]func(*testing.T, *mount){}
	for name, command := range map[string]string{
		"create": "echo text > ../added", "overwrite": "echo text > ../file", "mkdir": "mkdir ../added",
		"symlink": "ln -sT target ../added", "unlink": "unlink ../file", "rmdir": "rmdir ../empty",
		"rename": "mv -T ../file added", "chmod": `/usr/bin/python3 -ISc 'import os; os.chmod("..", 0o700)'`,
	} {
		scenarios[name] = func(t *testing.T, m *mount) {
			t.Parallel()
			m.runScript("PEER=" + m.startPeer().directory + `
				list_entries() { find "$PEER/$1" -name moved -prune -o -printf '%P %m %s\n'; }
				run_command() { ` + command + `; }
				mkdir -p {old,new}/empty old/moved; touch {old,new}/file; entries=$(list_entries old)
				trap 'cat "$LOCAL/error"; echo "$entries"; list_entries old; list_entries new' ERR
				cd old/moved; mv "$PEER/old/moved" "$PEER/new/"
				if ! run_command 2> "$LOCAL/error"; then
					grep 'Stale file handle' "$LOCAL/error"
					until [[ $(env pwd -P) == */new/moved ]]; do sleep 0.05; done
					run_command
				fi
				while [[ $(list_entries new) == "$entries" && $(list_entries old) == "$entries" ]]; do sleep 0.05; done
				[[ $(list_entries old) == "$entries" ]]`)
		}
	}
	runScenarios(t, scenarios)
}

func TestRemoteRenamesAreFollowed(t *testing.T) {
	runScenarios(t, map[string]func(*testing.T, *mount){
		"by a working directory": func(t *testing.T, m *mount) {
			m.putContent("shot/notes", "old")
			require.Equal(t, "old", m.runScript("PEER="+m.startPeer().directory+`
				cd shot; mv "$PEER"/{shot,renamed}
				until [[ $(env pwd -P) == */renamed ]] || ((SECONDS > 30)); do sleep 0.05; done; cat notes`))
		},
		"by an appender, away and back": func(t *testing.T, m *mount) {
			m.putContent("log", "1")
			appender := m.openFile("log", os.O_WRONLY|os.O_APPEND)
			m.startPeer().runScript("printf 2 >> log; mv log moved; mv moved log")
			_, err := appender.WriteString("3")
			require.NoError(t, err)
			require.NoError(t, appender.Close())
			require.Equal(t, "123", m.getContent("log"))
		},
		"by an appender, without a source version": func(t *testing.T, m *mount) {
			m.putContent("log", "1")
			appender := m.openFile("log", os.O_WRONLY|os.O_APPEND)
			m.putContent("log", "12")
			m.renameEntries("log", "moved", "moved", "log")
			appendText(t, appender, "3")
			require.NoError(t, appender.Close())
			require.Equal(t, "123", m.getContent("log"))
		},
		"by fchmod": func(t *testing.T, m *mount) {
			m.putContent("scene", "old")
			file := m.openFile("scene", os.O_RDWR)
			m.renameEntries("scene", "renamed")
			require.NoError(t, file.Chmod(0o640))
			m.putContent("scene", "other")
			require.NoError(t, file.Chmod(0o600))
			require.Equal(t, "600\n644", m.runScript("stat -c %a renamed scene"))
		},
		"by a writer": func(t *testing.T, m *mount) {
			m.putContent("scene", "old")
			writer := m.openFile("scene", os.O_RDWR)
			m.renameEntries("scene", "renamed")
			writeAt(t, writer, "O", 0)
			require.NoError(t, writer.Sync())
			m.putContent("scene", "other")
			writeAt(t, writer, "L", 1)
			require.NoError(t, writer.Close())
			require.Equal(t, "OLd", m.getContent("renamed"))
			require.Equal(t, "other", m.readFile("scene"))
		},
	})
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
