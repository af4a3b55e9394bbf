package audit

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"google.golang.org/protobuf/encoding/prototext"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// maxDetailLength bounds the characters of a request that a record keeps.
const maxDetailLength = 2048

// Service reads the audit log and records administrative calls.
type Service struct {
	scheduler        sched.Scheduler
	database         *state.Database
	scanOtherRecords ScanFunc
	// forwarder and archiver are nil until NewForwarder and NewArchiver are called.
	forwarder *Forwarder
	archiver  *Archiver
}

// NewService returns the service of one catalog replica.
func NewService(scheduler sched.Scheduler, database *state.Database, scanOtherRecords ScanFunc) *Service {
	return &Service{scheduler: scheduler, database: database, scanOtherRecords: scanOtherRecords}
}

// RegisterHandlers adds the service's methods to mux, and audits the administrative methods that mux already has.
func (s *Service) RegisterHandlers(mux *rpc.Mux) {
	rpc.Handle(mux, protocol.ListAuditRecords, s.listRecords)
	if s.forwarder != nil {
		rpc.Handle(mux, protocol.ForwardAuditRecord, s.appendRecord)
		rpc.Handle(mux, protocol.FlushAuditQueue, s.forwarder.flushQueue)
	}
	if s.archiver != nil {
		rpc.Handle(mux, protocol.ReadAuditArchive, s.archiver.serveArchive)
		mux.Wrap(s.archiver.guardRemoval)
	}
	mux.Wrap(func(method *rpc.Descriptor, next rpc.Handler) rpc.Handler {
		if !isAudited(method) {
			return next
		}
		return func(ctx context.Context, body, payload []byte) (rpc.Message, error) {
			if err := s.recordCall(ctx, method, body); err != nil {
				return rpc.Message{}, err
			}
			return next(ctx, body, payload)
		}
	})
}

// isAudited selects methods by role, so that a new administrative method is audited by default.
func isAudited(method *rpc.Descriptor) bool {
	switch method {
	case protocol.RenewCertificate.Descriptor:
		return true
	case protocol.TrustCatalogDisk.Descriptor:
		// It is called when there is no quorum that could store a record.
		return false
	}
	return method.Role == rpc.RoleAdmin && !strings.HasPrefix(method.Name, "Get") &&
		!strings.HasPrefix(method.Name, "List")
}

// recordCall commits the record before the call executes, so that no crash leaves an effect without a record.
func (s *Service) recordCall(ctx context.Context, method *rpc.Descriptor, body []byte) error {
	request, err := method.DecodeRequest(body)
	if err != nil {
		return err
	}
	download, _ := request.(*protocol.ReadBackupRequest)
	if download.GetOffset() > 0 {
		return nil
	}
	record := &protocol.AuditRecord{
		Time: s.scheduler.WallTime().UnixNano(), User: rpc.GetPeer(ctx).Name, Action: method.Name,
		Detail: fmt.Sprintf("%.*s", maxDetailLength, prototext.MarshalOptions{}.Format(request)),
	}
	// An unconfirmed backup is served only while there is no leader that could store a record.
	if download.GetIsUnconfirmed() {
		if s.forwarder != nil {
			s.forwarder.queue.addRecord(record)
		}
		return nil
	}
	_, err = s.appendRecord(ctx, record)
	if errors.Is(err, errcode.OutcomeUnknown) {
		// Only the record's outcome is unknown.
		return errcode.Unavailable.Errorf("%s was not executed, because its audit record was not confirmed: %s",
			method.Name, err.Error())
	}
	return err
}

func (s *Service) appendRecord(ctx context.Context, record *protocol.AuditRecord) (*protocol.Empty, error) {
	return appendCommand.Propose(ctx, s.database, record)
}

func (s *Service) listRecords(
	ctx context.Context, request *protocol.ListAuditRecordsRequest,
) (*protocol.AuditPage, error) {
	page, err := s.fetchPage(ctx, request)
	if err != nil || len(page.Records) == pageRecordCount || s.forwarder == nil {
		return page, err
	}
	s.forwarder.flushReplicas(ctx)
	return s.fetchPage(ctx, request)
}

func (s *Service) fetchPage(
	ctx context.Context, request *protocol.ListAuditRecordsRequest,
) (page *protocol.AuditPage, err error) {
	var firstArchived, releasedEnd uint64
	err = s.database.Read(ctx, func(reader state.Reader) error {
		page, firstArchived = s.readPage(reader, request)
		releasedEnd = archivedEnd.Get(reader)
		return nil
	})
	if err != nil || firstArchived == 0 || s.archiver == nil {
		return page, err
	}
	archived, err := s.archiver.fetchPage(ctx, firstArchived, releasedEnd, pageRecordCount)
	if len(archived) > 0 {
		// The page ends with the archive's, because the state may lack the records that follow.
		end := min(archived[len(archived)-1].Sequence, page.NewestSequence) + 1
		page.Records = trimPage(mergePages(page.Records, archived), end)
	}
	return page, err
}
