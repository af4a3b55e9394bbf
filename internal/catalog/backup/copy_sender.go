package backup

import (
	"context"
	"os"
	"path/filepath"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/flow"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/placement"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	copyRequestTimeout = 10 * time.Second
	copyRetryInterval  = time.Minute
	copyPollInterval   = 250 * time.Millisecond
)

// copySender sends the copies of the local backup at path.
type copySender struct {
	*Service
	caller rpc.Caller
	key    []byte
	path   string
	// hasCopy is keyed by machine, and retryTimes by server name.
	hasCopy    map[string]bool
	retryTimes map[string]time.Duration
}

// CopyLocalBackups stores each local backup of this replica on the first block servers, by name, that accept it and are
// on different machines, until ctx ends. It is no leader task, because a slow block server must not count as a stall.
func (s *Service) CopyLocalBackups(ctx context.Context, caller rpc.Caller, key []byte) {
	var sender copySender
	for sched.Sleep(ctx, s.options.Scheduler, copyPollInterval) == nil {
		newest := s.newestLocal.Load()
		if newest == nil || s.computeAge(newest) >= localInterval {
			continue
		}
		if newest.path != sender.path {
			sender = copySender{s, caller, key, newest.path, map[string]bool{}, map[string]time.Duration{}}
		}
		if len(sender.hasCopy) < block.ReplicaCount {
			sender.addCopies(ctx)
			s.copyCount.Store(uint32(len(sender.hasCopy)))
		}
	}
}

func (s *copySender) addCopies(ctx context.Context) {
	servers, oldestName := s.listCopyDestinations()
	for _, server := range servers {
		if len(s.hasCopy) == block.ReplicaCount || ctx.Err() != nil {
			return
		}
		if s.hasCopy[server.Machine] || s.options.Scheduler.Now() < s.retryTimes[server.Name] {
			continue
		}
		err := s.sendCopy(ctx, server.Address, oldestName)
		if err == nil {
			s.hasCopy[server.Machine] = true
			s.options.Logger.Info("copied catalog backup", "path", s.path, "server", server.Name)
			continue
		}
		if s.retryTimes[server.Name] == 0 {
			s.options.Logger.Warn("catalog backup was not copied", "server", server.Name, "error", err)
		}
		s.retryTimes[server.Name] = s.options.Scheduler.Now() + copyRetryInterval
	}
}

// listCopyDestinations returns no servers once a schedule is set. oldestName is the result of getOldestDeletableName.
func (s *Service) listCopyDestinations() (servers []*protocol.ServerRegistration, oldestName string) {
	_ = s.options.Database.ReadLocal(func(reader state.Reader) error { // The next poll repeats a failed read.
		if !s.GetStatus(reader).IsLocal {
			return nil
		}
		oldestName = s.getOldestDeletableName(reader)
		for _, server := range placement.ListServersWithStores(reader) {
			if !placement.IsServerRemoved(reader, server.Name) {
				servers = append(servers, server)
			}
		}
		return nil
	})
	return servers, oldestName
}

func (s *copySender) sendCopy(ctx context.Context, address, oldestName string) error {
	file, err := os.Open(s.path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	request := &protocol.WriteBackupCopyRequest{
		Name: filepath.Base(s.path), BackupSize: uint64(info.Size()), OldestDeletableName: oldestName,
	}
	pacer := flow.NewPacer(s.options.Scheduler)
	sendPart := func(part []byte) error {
		if err := pacer.Pause(ctx); err != nil {
			return err
		}
		ctx, cancel := s.options.Scheduler.WithTimeout(ctx, copyRequestTimeout)
		defer cancel()
		_, _, err := protocol.WriteBackupCopy.CallWithPayload(ctx, s.caller, address, request, [][]byte{part})
		request.Offset += uint64(len(part))
		return err
	}
	if err := encryptBackup(file, s.key, sendPart); err != nil {
		return err
	}
	return sendPart(nil)
}
