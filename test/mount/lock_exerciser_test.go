package mount_test

import (
	"cmp"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// TestTwoMountExerciser runs one seeded program on two mounts, and on a local directory that stands for both, and
// compares every result. The program reads and writes only under locks, and renames what the other mount has open.
func TestTwoMountExerciser(t *testing.T) {
	stepCount := 500
	if *runSlowTests {
		stepCount = 5000
	}
	m, local := startMount(t, startCluster(t)), t.TempDir()
	expected, actual := newLockExerciser(t, local, local), newLockExerciser(t, m.directory, m.startPeer().directory)
	for step := range stepCount {
		require.Equal(t, expected.runStep(), actual.runStep(), "seed=%d step=%d", *exerciserSeed, step)
	}
	require.NoError(t, actual.closeFiles())
	require.Equal(t, describeTree(t, local), describeTree(t, m.directory))
}

const lockedRegionSize = 32

// lockExerciser has several users of one file, which stays in one directory while both are renamed.
type lockExerciser struct {
	random                  *rand.Rand
	users                   []*fileUser
	directoryName, fileName string
}

type fileUser struct {
	root            string
	directory, file *os.File
}

func newLockExerciser(t *testing.T, roots ...string) *lockExerciser {
	e := &lockExerciser{random: rand.New(rand.NewPCG(*exerciserSeed, 0)), directoryName: "directory", fileName: "file"}
	require.NoError(t, os.Mkdir(roots[0]+"/directory", 0o755))
	require.NoError(t, os.WriteFile(roots[0]+"/directory/file", make([]byte, 2*lockedRegionSize), 0o644))
	t.Cleanup(func() { _ = e.closeFiles() })
	for _, root := range slices.Repeat(roots, 2) {
		directory, err := os.Open(root + "/directory")
		user := &fileUser{root: root, directory: directory}
		require.NoError(t, cmp.Or(err, e.openFile(user)))
		e.users = append(e.users, user)
	}
	return e
}

func (u *fileUser) openAt(name string, flags int) (*os.File, error) {
	descriptor, err := unix.Openat(int(u.directory.Fd()), name, flags|unix.O_CLOEXEC, 0o644)
	return os.NewFile(uintptr(descriptor), name), err
}

func (e *lockExerciser) openFile(user *fileUser) (err error) {
	user.file, err = user.openAt(e.fileName, os.O_RDWR)
	return err
}

func (e *lockExerciser) closeFiles() (err error) {
	for _, user := range e.users {
		err = cmp.Or(err, user.file.Close(), user.directory.Close())
	}
	return err
}

func (e *lockExerciser) runStep() string {
	user, newName := e.users[e.random.IntN(len(e.users))], fmt.Sprint(e.random.Uint32())
	start, buffer := e.random.Int64N(lockedRegionSize), []byte(newName[:1+e.random.IntN(len(newName))])
	setLock := func(lockType int16) error {
		return setRangeLock(user.file, unix.F_OFD_SETLK, lockType, start, int64(len(buffer)))
	}
	directory, markerName := int(user.directory.Fd()), "marker"+fmt.Sprint(start%2)
	var err error
	operation := e.random.IntN(20)
	switch operation {
	case 0:
		err = os.Rename(user.root+"/"+e.directoryName, user.root+"/"+newName)
		e.directoryName = newName
	case 1:
		err = unix.Renameat(directory, e.fileName, directory, newName)
		e.fileName = newName
	case 2, 3:
		err = cmp.Or(setRangeLock(user.file, unix.F_OFD_SETLK, unix.F_UNLCK, 0, 0), user.file.Close(), e.openFile(user))
	case 4:
		var marker *os.File
		if marker, err = user.openAt(markerName, os.O_WRONLY|os.O_CREATE|os.O_EXCL); err == nil {
			err = marker.Close()
		}
	case 5:
		err = unix.Unlinkat(directory, markerName, 0)
	case 6:
		err = appendUnderLock(user.file, buffer)
	case 7:
		// The locks of an inherited descriptor outlive the child.
		child := exec.Command("sh", "-c", "kill -KILL $$")
		child.ExtraFiles = []*os.File{user.file}
		err = child.Run()
	case 8, 9, 10, 11:
		if err = setLock(unix.F_WRLCK); err == nil {
			_, err = user.file.WriteAt(buffer, start)
		}
	case 12, 13, 14, 15:
		if err = setLock(unix.F_RDLCK); err == nil {
			_, err = user.file.ReadAt(buffer, start)
		}
	default:
		err = setLock(unix.F_UNLCK)
	}
	return fmt.Sprintf("operation=%d start=%d buffer=%q error=%v", operation, start, buffer, err)
}

// appendUnderLock locks the bytes behind those of the other operations.
func appendUnderLock(file *os.File, content []byte) error {
	if err := setRangeLock(file, unix.F_OFD_SETLK, unix.F_WRLCK, 2*lockedRegionSize, 0); err != nil {
		return err
	}
	size, err := file.Seek(0, io.SeekEnd)
	if err == nil {
		_, err = file.WriteAt(content, size)
	}
	return cmp.Or(err, setRangeLock(file, unix.F_OFD_SETLK, unix.F_UNLCK, 2*lockedRegionSize, 0))
}
