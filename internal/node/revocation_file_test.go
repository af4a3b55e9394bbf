package node

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

func TestNoFlippedBitChangesTheSavedRevocations(t *testing.T) {
	file := revocationFile(filepath.Join(t.TempDir(), "REVOCATIONS"))
	expected := &protocol.RevocationList{Restrictions: []*protocol.Restriction{{CredentialId: 7, Revision: 100}}}
	require.NoError(t, file.saveList(t.Context(), expected))
	content, err := os.ReadFile(string(file))
	require.NoError(t, err)
	for bit := range 8 * len(content) {
		damaged := slices.Clone(content)
		damaged[bit/8] ^= 1 << (bit % 8)
		require.NoError(t, os.WriteFile(string(file), damaged, 0o600))
		require.NoError(t, os.Chtimes(string(file), time.Time{}, time.Unix(1, 0))) // Damage changes no time.
		loaded, err := file.LoadList(t.Context(), nil)
		require.True(t, err != nil || proto.Equal(expected, loaded), "bit=%d", bit)
	}
	require.NoError(t, file.saveList(t.Context(), expected))
	loaded, err := file.LoadList(t.Context(), nil)
	require.NoError(t, err)
	require.True(t, proto.Equal(expected, loaded))
}

func TestSavedRevocationsSurviveTheAdditionOfAStore(t *testing.T) {
	ctx, directories := t.Context(), []string{t.TempDir(), t.TempDir()}
	saved := &protocol.RevocationList{CredentialIds: []uint64{7}}
	require.NoError(t, openRevocationFile(ctx, directories[:1]).saveList(ctx, saved))
	opener := newRevocationFileOpener(ctx, directories)
	require.NoFileExists(t, directories[1]+"/REVOCATIONS", "the server's start must not wait for this write")
	loaded, err := opener.loadList(ctx, nil)
	require.NoError(t, err)
	require.Equal(t, saved.CredentialIds, loaded.CredentialIds)
}

func TestEarlierStoreDoesNotHideDamagedRevocations(t *testing.T) {
	ctx, directories := t.Context(), []string{t.TempDir(), t.TempDir()}
	outdated := &protocol.RevocationList{CredentialIds: []uint64{7}}
	require.NoError(t, openRevocationFile(ctx, directories[:1]).saveList(ctx, outdated))
	require.NoError(t, os.WriteFile(directories[1]+"/REVOCATIONS", []byte("damaged"), 0o600))
	_, err := newRevocationFileOpener(ctx, directories).loadList(ctx, nil)
	require.Error(t, err)
}
