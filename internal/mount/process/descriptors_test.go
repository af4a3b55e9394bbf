package process

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// statx fails for a descriptor on a file system that has shut down, or on the FUSE mount of another user.
func TestDescriptorThatCannotBeExaminedIsToldApartByItsInode(t *testing.T) {
	root := t.TempDir()
	p := &Proc{GetRoot: func() string { return root }}
	for _, name := range []string{"fd", "fdinfo"} {
		require.NoError(t, os.MkdirAll(filepath.Join(root, "1", name), 0o700))
	}
	require.NoError(t, os.Symlink("3", p.getPath(1, "fd/3")))
	info := "pos:\t0\nflags:\t0100001\nmnt_id:\t75\nino:\t131\n"
	require.NoError(t, os.WriteFile(p.getPath(1, "fdinfo/3"), []byte(info), 0o600))

	flags, err := p.findWritableDescriptor(1, FileID{InodeNumber: 13}, func(_, _, _ int) bool { return false })
	require.NoError(t, err)
	require.Zero(t, flags)
	_, err = p.findWritableDescriptor(1, FileID{InodeNumber: 131}, func(_, _, _ int) bool { return false })
	require.Error(t, err)
}
