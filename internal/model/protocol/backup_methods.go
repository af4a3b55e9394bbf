package protocol

import "github.com/timbrel-animation/cowstore/internal/base/rpc"

// Methods for catalog backups.
var (
	GetBackupStatus   = rpc.NewMethod[Empty, BackupStatus](160, "GetBackupStatus", rpc.RoleAdmin)
	SetBackupSchedule = rpc.NewMethod[BackupSchedule, Empty](161, "SetBackupSchedule", rpc.RoleAdmin)
	// ReadBackup starts a download on the leader, unless it is unconfirmed, and continues it on the same replica.
	ReadBackup = rpc.NewMethod[ReadBackupRequest, ReadBackupResponse](162, "ReadBackup", rpc.RoleAdmin)
	// GetSeenRevision asks a block server for the highest catalog revision that any of its stores has seen.
	GetSeenRevision = rpc.NewMethod[Empty, Revision](163,
		"GetSeenRevision", rpc.RoleAdmin, rpc.KindCatalog, rpc.KindUnlisted)
	// RecordVerification reports that `cowstore verify` has checked every version, which a restored catalog waits for.
	RecordVerification = rpc.NewMethod[Empty, Empty](164, "RecordVerification", rpc.RoleAdmin)
	// GetSavedRevocations asks a block server for the last list that it fetched from the catalog, or a catalog
	// replica for the list at the end of its log.
	GetSavedRevocations = rpc.NewMethod[Empty, RevocationList](167,
		"GetSavedRevocations", rpc.RoleAdmin, rpc.KindCatalog, rpc.KindUnlisted)
	// WriteBackupCopy stores part of an encrypted backup on a block server.
	WriteBackupCopy = rpc.NewMethod[WriteBackupCopyRequest, Empty](173,
		"WriteBackupCopy", rpc.RoleServer, rpc.KindCatalog)
	// WriteBackup makes a follower write a backup by the current schedule, and waits for it for up to a second.
	WriteBackup = rpc.NewMethod[WriteBackupRequest, BackupProgress](380, "WriteBackup", rpc.RoleServer, rpc.KindCatalog)
	// GetLocalBackup asks a catalog replica for its newest default backup.
	GetLocalBackup = rpc.NewMethod[Empty, LocalBackup](381, "GetLocalBackup", rpc.RoleServer, rpc.KindCatalog)
)
