package operations_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

type auditRecord struct {
	Sequence           uint64
	User, Action, Path string
}

// fillAuditSegment commits more operations than one file of the audit archive has.
func (f *fixture) fillAuditSegment() {
	client := f.Dial(f.t)
	for range 17 {
		_, err := client.Update(f.t.Context(), func(transaction *cowstore.Transaction) (err error) {
			for index := 0; index < 1000 && err == nil; index++ {
				err = transaction.Mkdir(fmt.Sprint("/directory-", index), cowstore.Force())
			}
			return err
		})
		require.NoError(f.t, err)
	}
}

func (f *fixture) listAuditRecords(count int) (records []auditRecord) {
	f.RunJSON(f.t, &records, "audit", "--after", "0", "--limit", fmt.Sprint(count))
	require.Equal(f.t, count, len(records))
	return records
}

func (f *fixture) readBackupHeader(path string) *protocol.BackupHeader {
	header, content := &protocol.BackupHeader{}, readText(f.t, path)[len("cowstore backup\n\x03"):]
	require.NoError(f.t, protodelim.UnmarshalFrom(strings.NewReader(content), header))
	return header
}

// waitForAuditExport returns a backup that has archived records.
func (f *fixture) waitForAuditExport() (path string) {
	waitUntil(f.t, "the state has dropped audit records", func() bool {
		path = f.downloadBackup()
		return f.readBackupHeader(path).HasAuditExport
	})
	return path
}

// writeIncrementalBackup returns one whose full backup has the archived records.
func (f *fixture) writeIncrementalBackup() (path string) {
	directory := f.t.TempDir()
	f.MustRun(f.t, "catalog", "backup-schedule", "--directory", directory, "--interval", "1s")
	waitUntil(f.t, "an incremental backup exists", func() bool {
		for _, path = range listBackups(f.t, directory) {
			if header := f.readBackupHeader(path); header.HasAuditExport && header.ParentName != "" {
				return true
			}
		}
		return false
	})
	f.MustRun(f.t, "catalog", "backup-schedule", "--disable")
	return path
}

func TestArchivedAuditRecordsOutlastEveryDisk(t *testing.T) {
	const recordCount = 17_000
	f := startFixture(t, 3)
	f.fillAuditSegment()
	expected := f.listAuditRecords(recordCount)
	backupPath := f.waitForAuditExport()
	for _, replica := range f.listNodes(catalogRole) {
		f.waitUntilApplied()
		f.killNodes(replica)
		require.NoError(t, os.RemoveAll(replica.DataDirectory))
		f.startNodes(replica)
		waitForReadiness(t, replica, http.StatusOK, "")
		require.DirExists(t, filepath.Join(replica.DataDirectory, "audit-archive"))
	}
	require.Equal(t, expected, f.listAuditRecords(recordCount))

	for _, path := range []string{backupPath, f.writeIncrementalBackup()} {
		f.destroyCatalog()
		f.restoreCatalog(path)
		require.Equal(t, expected, f.listAuditRecords(recordCount))
	}
}

func TestFirstAuditRecordAfterARestoreExplainsTheJump(t *testing.T) {
	f := startFixture(t, 3)
	f.MustRun(t, "mkdir", "/before")
	backupPath := f.downloadBackup()
	f.destroyCatalog()
	f.restoreCatalog(backupPath)
	f.MustRun(t, "mkdir", "/after")
	var records []struct {
		Sequence       uint64
		Action, Detail string
	}
	f.RunJSON(t, &records, "audit")
	require.Len(t, records, 4)
	require.Equal(t, "BeginEra", records[2].Action)
	require.Equal(t, fmt.Sprint("previous_sequence:", records[1].Sequence), records[2].Detail)
	require.Equal(t, records[2].Sequence+1, records[3].Sequence)
}
