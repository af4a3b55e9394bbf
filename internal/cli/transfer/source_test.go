package transfer

import (
	"errors"
	"io/fs"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/timbrel-animation/cowstore"
)

func TestPutDetectsChangesThatKeepTheModificationTime(t *testing.T) {
	for _, method := range []string{"mmap", "pwrite", "none"} {
		t.Run(method, func(t *testing.T) {
			copier, client, progress := newTestCopier(t)
			source := writeFile(t, t.TempDir(), "source", []byte("0"))
			writer, err := os.OpenFile(source, os.O_RDWR, 0)
			require.NoError(t, err)
			defer writer.Close()
			mapping, err := unix.Mmap(int(writer.Fd()), 0, 1, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
			require.NoError(t, err)
			defer func() { require.NoError(t, unix.Munmap(mapping)) }()
			mapping[0] = '1'
			before, err := writer.Stat()
			require.NoError(t, err)
			progress.onAdvance = map[string]func(){
				"mmap": func() { mapping[0]++ },
				"pwrite": func() {
					_, err := writer.WriteAt([]byte("2"), 0)
					require.NoError(t, errors.Join(err, setModifiedTime(source, before.ModTime())))
				},
			}[method]

			_, err = copier.PutFile(t.Context(), source, "/file", cowstore.IfAbsent())
			if method == "none" {
				require.NoError(t, err)
				client.RequireContent("/file", []byte("1"))
				return
			}
			require.ErrorContains(t, err, "changed while it was read")
			_, err = client.Stat(t.Context(), "/file")
			require.ErrorIs(t, err, fs.ErrNotExist)
		})
	}
}
