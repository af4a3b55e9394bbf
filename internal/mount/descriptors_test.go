package mount

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// statx fails for a descriptor on a file system that has shut down, or on the FUSE mount of another user.
func TestDescriptorThatCannotBeExaminedIsToldApartByItsInode(t *testing.T) {
	root, previous := t.TempDir(), getProcRoot
	getProcRoot = func() string { return root }
	t.Cleanup(func() { getProcRoot = previous })
	for _, name := range []string{"fd", "fdinfo"} {
		require.NoError(t, os.MkdirAll(filepath.Join(root, "1", name), 0o700))
	}
	require.NoError(t, os.Symlink("3", getProcPath(1, "fd/3")))
	info := "pos:\t0\nflags:\t0100001\nmnt_id:\t75\nino:\t131\n"
	require.NoError(t, os.WriteFile(getProcPath(1, "fdinfo/3"), []byte(info), 0o600))

	flags, err := findWritableDescriptor(1, fileIdentity{inodeNumber: 13}, func(_, _, _ int) bool { return false })
	require.NoError(t, err)
	require.Zero(t, flags)
	_, err = findWritableDescriptor(1, fileIdentity{inodeNumber: 131}, func(_, _, _ int) bool { return false })
	require.Error(t, err)
}
