package backup

import (
	"bytes"
	"crypto/rand"
	"encoding/pem"
	"io"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/auth"
	"github.com/timbrel-animation/cowstore/internal/network/config"
)

func generateAuthority() auth.KeyPair {
	return auth.KeyPair{Key: string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: []byte(rand.Text())}))}
}

func deriveKey(t *testing.T, authority auth.KeyPair) []byte {
	key, err := config.Catalog{Signer: config.Signer{CAKey: authority.Key}}.GetBackupKey()
	require.NoError(t, err)
	return key
}

func TestEncryptedCopyNeedsTheAuthorityKey(t *testing.T) {
	content, authority := bytes.Repeat([]byte("/secret/"), copyChunkSize/3), generateAuthority()
	var encrypted []byte
	require.NoError(t, encryptBackup(bytes.NewReader(content), deriveKey(t, authority), func(part []byte) error {
		encrypted = append(encrypted, part...)
		return nil
	}))
	require.False(t, bytes.Contains(encrypted, []byte("/secret/")))
	decryptCopy := func(authority auth.KeyPair) ([]byte, error) {
		reader, err := DecryptIfCopy(bytes.NewReader(encrypted), deriveKey(t, authority))
		require.NoError(t, err)
		return io.ReadAll(reader)
	}

	decrypted, err := decryptCopy(auth.KeyPair{Key: strings.ReplaceAll(authority.Key, "\n", "\r\n")})
	require.NoError(t, err)
	require.Equal(t, content, decrypted)
	_, err = decryptCopy(generateAuthority())
	require.ErrorIs(t, err, errcode.Corrupt)
	encrypted[len(encrypted)-1] ^= 1
	_, err = decryptCopy(authority)
	require.ErrorContains(t, err, "chunk 2")
}

func TestResentBackupDoesNotReplaceItsCopy(t *testing.T) {
	receiver := &copyReceiver{directory: t.TempDir(), filePrefix: "c"}
	receiver.getDirectory = func() string { return receiver.directory }
	for _, content := range []string{"intact", "damaged"} {
		request := &protocol.WriteBackupCopyRequest{Name: "c1" + fileSuffix}
		for _, part := range []string{content, ""} {
			_, _, err := receiver.handleWrite(t.Context(), request, []byte(part))
			require.NoError(t, err)
			request.Offset += uint64(len(part))
		}
		stored, err := os.ReadFile(filepath.Join(receiver.directory, request.Name))
		require.NoError(t, err)
		require.Equal(t, "intact", string(stored))
		require.NoFileExists(t, filepath.Join(receiver.directory, "."+request.Name))
	}
}

func TestReceiverPublishesOnlyCompleteCopiesAndRotatesThem(t *testing.T) {
	receiver := &copyReceiver{directory: t.TempDir(), filePrefix: "c"}
	receiver.getDirectory = func() string { return receiver.directory }
	writePart := func(name string, offset uint64, part string) error {
		request := &protocol.WriteBackupCopyRequest{Name: name + fileSuffix, Offset: offset, OldestDeletableName: "c2"}
		_, _, err := receiver.handleWrite(t.Context(), request, []byte(part))
		return err
	}
	require.ErrorIs(t, writePart(filepath.Join("c", "1"), 0, "a"), errcode.InvalidArgument)
	oversized := &protocol.WriteBackupCopyRequest{Name: "c1" + fileSuffix, BackupSize: math.MaxUint64}
	_, _, err := receiver.handleWrite(t.Context(), oversized, []byte("a"))
	require.ErrorIs(t, err, errcode.LimitExceeded)
	require.NoError(t, writePart("c8", 0, "a"))
	require.NoError(t, writePart("c9", 0, "a"))
	require.ErrorIs(t, writePart("c8", 1, ""), os.ErrNotExist)
	require.ErrorIs(t, writePart("c9", 2, ""), errcode.Conflict)

	for _, name := range []string{"c1", "c2", "c3", "c4", "c5"} {
		require.NoError(t, writePart(name, 0, "a"))
		require.NoError(t, writePart(name, 1, ""))
	}
	entries, err := os.ReadDir(receiver.directory)
	require.NoError(t, err)
	var names []string
	for _, entry := range entries {
		names = append(names, strings.TrimSuffix(entry.Name(), fileSuffix))
	}
	require.Equal(t, []string{"c1", "c3", "c4", "c5"}, names)
}
