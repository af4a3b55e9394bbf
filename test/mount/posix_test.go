package mount_test

import (
	"fmt"
	"os"
	"path"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/test/clustertest"
)

// TestFileSystem checks the namespace, the attributes and the errors.
func TestFileSystem(t *testing.T) {
	runScenarios(t, map[string]func(*testing.T, *mount){
		"Directories":        testDirectories,
		"LargeDirectory":     testLargeDirectory,
		"Attributes":         testAttributes,
		"ExtendedAttributes": testExtendedAttributes,
		"PrivilegeBits":      testPrivilegeBits,
		"RenameFlags":        testRenameFlags,
		"SparseFile":         testSparseFile,
		"Statfs":             testStatfs,
		"Unsupported":        testUnsupported,
		"Versions":           testVersions,
		"BadArguments":       testBadArguments,
	})
}

func testDirectories(t *testing.T, m *mount) {
	require.Equal(t, "text\na/b",
		m.runScript("mkdir -p a/b empty; echo text > a/b/f; ln -s a/b link; cat link/f; readlink link"))
	require.ErrorIs(t, unix.Mkdir(m.getPath("a"), 0o755), unix.EEXIST)
	require.ErrorIs(t, unix.Rmdir(m.getPath("a")), unix.ENOTEMPTY)
	require.ErrorIs(t, unix.Rename(m.getPath("empty"), m.getPath("a")), unix.ENOTEMPTY)

	uncommitted := m.beginSave("empty/new", "")
	require.ErrorIs(t, unix.Rmdir(m.getPath("empty")), unix.ENOTEMPTY)
	require.NoError(t, uncommitted.Close())
	require.Equal(t, "text", m.runScript("rm empty/new; cd a/b; mv -T $MOUNT/a $MOUNT/empty; cat f"))
	require.Equal(t, "text\n", m.getContent("empty/b/f"))
	require.Equal(t, ".\n..", m.runScript("rm -r *; ls -a"))
}

func testPrivilegeBits(t *testing.T, m *mount) {
	require.Equal(t, "755\n2644",
		m.runScript("for mode in 6755 6644; do echo a > f; chmod $mode f; echo b >> f; stat -c %a f; done"))
}

func (m *mount) createEmptyFiles(count int) {
	m.update(func(transaction *cowstore.Transaction) error {
		for index := range count {
			if _, err := transaction.Create(m.t.Context(), path.Join(m.root, fmt.Sprintf("frame.%05d.exr", index))); err != nil {
				return err
			}
		}
		return nil
	})
}

func testLargeDirectory(t *testing.T, m *mount) {
	m.createEmptyFiles(5000)
	require.Equal(t, "5000\n5000", m.runScript("ls -l | grep -c '^-rw-r--r--.*exr$'; ls | uniq | wc -l"))
}

func testAttributes(t *testing.T, m *mount) {
	modified := time.Unix(1_500_000_000, 123_456_789)
	m.runScript("touch closed; mkdir directory")
	open := m.beginSave("open", "text")
	names := []string{"closed", "directory", "open"}
	for _, name := range names {
		require.NoError(t, os.Chmod(m.getPath(name), os.ModeSticky|0o750))
		require.NoError(t, os.Chtimes(m.getPath(name), modified, modified))
		require.NoError(t, os.Chown(m.getPath(name), os.Getuid(), os.Getgid()))
	}
	require.NoError(t, open.Close())
	for _, viewer := range []*mount{m, m.startPeer()} {
		for _, name := range names {
			require.Equal(t, "1750 1500000000.123456789", viewer.runScript("stat -c '%a %.9Y' "+name))
		}
	}
	require.Equal(t, "600",
		m.runScript("echo >> closed; test closed -nt open; umask 077; touch private; stat -c %a private"))
	require.Equal(t, "text", m.runScript("cp /bin/echo .; ./echo text"))
}

func testExtendedAttributes(t *testing.T, m *mount) {
	file, filePath, buffer := m.beginSave("a", "text"), m.getPath("a"), make([]byte, 64<<10)
	require.NoError(t, unix.Setxattr(filePath, "user.large", buffer, 0))
	require.ErrorIs(t, unix.Setxattr(filePath, "user.excess", buffer, 0), unix.ENOSPC)
	require.NoError(t, unix.Setxattr(filePath, "user.shot", []byte("sq010"), unix.XATTR_CREATE))
	require.NoError(t, file.Close())
	require.ErrorIs(t, unix.Setxattr(filePath, "user.shot", nil, unix.XATTR_CREATE), unix.EEXIST)
	require.ErrorIs(t, unix.Setxattr(filePath, "user.absent", nil, unix.XATTR_REPLACE), unix.ENODATA)
	require.NoError(t, unix.Removexattr(filePath, "user.large"))
	require.ErrorIs(t, unix.Removexattr(filePath, "user.large"), unix.ENODATA)
	m.writeFile("a", "next version")

	peer := m.startPeer()
	require.Equal(t, []string{"a"}, peer.findNames("*"))
	length, err := unix.Listxattr(peer.getPath("a"), buffer)
	require.NoError(t, err)
	require.Equal(t, "user.shot\x00", string(buffer[:length]))
	length, err = unix.Getxattr(peer.getPath("a"), "user.shot", buffer)
	require.NoError(t, err)
	require.Equal(t, "sq010", string(buffer[:length]))
	_, err = unix.Getxattr(peer.getPath("a"), "user.shot", buffer[:1])
	require.ErrorIs(t, err, unix.ERANGE)

	m.runScript("cp a b")
	_, err = unix.Getxattr(peer.getPath("b"), "user.shot", buffer)
	require.ErrorIs(t, err, unix.ENODATA)
}

func testRenameFlags(t *testing.T, m *mount) {
	rename := func(source, target string, flags uint) error {
		return unix.Renameat2(unix.AT_FDCWD, m.getPath(source), unix.AT_FDCWD, m.getPath(target), flags)
	}
	m.putContent("a", "file")
	m.putContent("b/child", "child")
	require.ErrorIs(t, rename("a", "b/child", unix.RENAME_NOREPLACE), unix.EEXIST)
	require.ErrorIs(t, rename("a", "absent", unix.RENAME_EXCHANGE), unix.ENOENT)
	require.NoError(t, rename("a", "b", unix.RENAME_EXCHANGE))
	require.NoError(t, rename("b", "c", unix.RENAME_NOREPLACE))
	require.Equal(t, "childfile", m.runScript("cat a/child c"))
	require.Equal(t, "childfile", m.getContent("a/child")+m.getContent("c"))
	require.Equal(t, []string{"a", "c"}, m.findNames("*"))
}

func testSparseFile(t *testing.T, m *mount) {
	const dataOffset = 1 << 39
	file := m.beginSave("a", string(clustertest.GenerateContent(blockSize)))
	require.ErrorIs(t, file.Truncate(1<<60), unix.EFBIG)
	require.NoError(t, file.Truncate(1<<40))
	_, err := file.WriteAt([]byte("data"), dataOffset)
	require.NoError(t, err)
	require.NoError(t, unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 0, blockSize))
	require.NoError(t, file.Sync())

	offset, err := file.Seek(0, unix.SEEK_DATA)
	require.NoError(t, err)
	require.EqualValues(t, dataOffset, offset)
	offset, err = file.Seek(offset, unix.SEEK_HOLE)
	require.NoError(t, err)
	require.EqualValues(t, dataOffset+blockSize, offset)
	_, err = file.Seek(offset, unix.SEEK_DATA)
	require.ErrorIs(t, err, unix.ENXIO)
	require.Less(t, m.stop(), 4*blockSize)
}

func testStatfs(t *testing.T, m *mount) {
	var usage unix.Statfs_t
	require.NoError(t, unix.Statfs(m.directory, &usage))
	require.Positive(t, usage.Bavail)
	require.LessOrEqual(t, usage.Bavail, usage.Blocks)
	require.InEpsilon(t, m.cluster.WaitUntilHealthy(t).CapacityBytes/3, usage.Blocks*uint64(usage.Frsize), 0.5)
}

func testUnsupported(t *testing.T, m *mount) {
	m.writeFile("a", "text")
	require.ErrorIs(t, os.Link(m.getPath("a"), m.getPath("b")), unix.EPERM)
	require.ErrorIs(t, unix.Mkfifo(m.getPath("b"), 0o644), unix.EPERM)
	require.ErrorIs(t, os.Chown(m.getPath("a"), os.Getuid()+1, -1), unix.EPERM)
	require.ErrorIs(t, os.WriteFile(m.getPath("\xff"), nil, 0o644), unix.EINVAL)
	require.ErrorIs(t, os.WriteFile(m.getPath(fmt.Sprintf("%0256d", 0)), nil, 0o644), unix.ENAMETOOLONG)
	_, err := unix.Getxattr(m.getPath("a"), "system.posix_acl_access", nil)
	require.ErrorIs(t, err, unix.EOPNOTSUPP)
	_, err = unix.Open(m.directory, unix.O_TMPFILE|unix.O_RDWR, 0o600)
	require.ErrorIs(t, err, unix.EOPNOTSUPP)
}

func testVersions(t *testing.T, m *mount) {
	m.runScript("echo 1 > a.usd; echo 2 > a.usd; echo 3 > tmp; mv tmp a.usd")
	current, err := m.statEntry("a.usd")
	require.NoError(t, err)
	require.Equal(t, "a.usd\na.usd", m.runScript("ls -A; ls .cowstore-versions"))
	require.Equal(t, "1\n2\n3", m.runScript("rm a.usd; cd .cowstore-versions/a.usd; cat $(ls -v)"))

	version := m.getPath(fmt.Sprintf(".cowstore-versions/a.usd/%d.usd", current.Version))
	require.ErrorIs(t, os.WriteFile(version, nil, 0o644), unix.EROFS)
	require.ErrorIs(t, os.WriteFile(version+"x", nil, 0o644), unix.EROFS)
	require.ErrorIs(t, os.Truncate(version, 0), unix.EROFS)
	require.ErrorIs(t, os.Chmod(version, 0o600), unix.EROFS)
	require.ErrorIs(t, os.Rename(version, m.getPath("b")), unix.EROFS)
	require.ErrorIs(t, unix.Unlink(version), unix.EROFS)
	require.NoDirExists(t, m.getPath(".cowstore-versions/absent"))
}

func testBadArguments(t *testing.T, m *mount) {
	m.putContent("a", "text")
	require.Contains(t, m.cluster.MustFail(t, 1, "mount", path.Join(t.TempDir(), "absent")),
		"must be an existing directory")
	require.Contains(t, m.cluster.MustFail(t, 3, "mount", t.TempDir(), "--root", "/absent"), "does not exist")
	require.Contains(t,
		m.cluster.MustFail(t, 1, "mount", t.TempDir(), "--root", path.Join(m.root, "a")), "not a directory")
}
