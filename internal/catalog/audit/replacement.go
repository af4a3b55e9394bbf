package audit

import (
	"context"
	"fmt"
	"strings"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

func (a *Archiver) readReleasedEnd() (end uint64, err error) {
	err = a.service.database.ReadLocal(func(reader state.Reader) error {
		end = archivedEnd.Get(reader)
		return nil
	})
	return end, err
}

// CheckArchiveCopied fails until this process has had every record that the state has dropped, so that an operator who
// waits for one replica's readiness can replace the next one's disk. The replica's state must have caught up.
func (s *Service) CheckArchiveCopied() error {
	a := s.archiver
	if a == nil || a.isCopied.Load() {
		return nil
	}
	releasedEnd, err := a.readReleasedEnd()
	if err == nil && releasedEnd > 0 {
		err = a.loadArchive()
	}
	if err != nil {
		return err
	}
	if end := max(a.archive.getEnd(), a.searchedEnd.Load()); end < releasedEnd {
		return fmt.Errorf("this replica has copied the audit archive up to sequence=%d of %d", end, releasedEnd)
	}
	a.isCopied.Store(true)
	return nil
}

// guardRemoval makes checkRemoval precede the handler of protocol.RemoveCatalogReplica.
func (a *Archiver) guardRemoval(method *rpc.Descriptor, next rpc.Handler) rpc.Handler {
	if method != protocol.RemoveCatalogReplica.Descriptor {
		return next
	}
	return func(ctx context.Context, body, payload []byte) (rpc.Message, error) {
		request, err := method.DecodeRequest(body)
		if removal, isDecoded := request.(*protocol.CatalogReplicaRequest); err == nil && isDecoded {
			err = a.checkRemoval(ctx, removal.Name)
		}
		if err != nil {
			return rpc.Message{}, err
		}
		return next(ctx, body, payload)
	}
}

// checkRemoval refuses to remove the voter with name while over half of the others still have to copy dropped records.
// It ignores the replicas that do not answer, because a lost one must be removable.
func (a *Archiver) checkRemoval(ctx context.Context, name string) error {
	releasedEnd, err := a.readReleasedEnd()
	if err != nil || releasedEnd == 0 {
		return err
	}
	voters, pages := a.pollVoters(ctx)
	endsByName, availableEnd, isVoter := map[string]uint64{}, uint64(0), false
	var names, lagging []string
	for index, voter := range voters {
		voterName := a.getName(voter)
		availableEnd = max(availableEnd, pages[index].GetEndSequence())
		if voterName == name {
			isVoter = true
		} else if pages[index] != nil {
			names, endsByName[voterName] = append(names, voterName), pages[index].EndSequence
		}
	}
	for _, voterName := range names {
		if endsByName[voterName] < min(releasedEnd, availableEnd) {
			lagging = append(lagging, voterName)
		}
	}
	if isVoter && 2*len(lagging) > len(names) {
		return errcode.Unavailable.Errorf("%s cannot be removed until the audit archive has been copied to %s",
			name, strings.Join(lagging, ", "))
	}
	return nil
}

// getName takes an element of listVoters.
func (a *Archiver) getName(voter *protocol.CatalogReplica) string {
	if voter == nil {
		return a.Name
	}
	return voter.Name
}
