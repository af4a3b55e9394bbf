package bridge

import (
	"cmp"
	"context"
	"net"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
)

// acquireLock takes a new lock on the file at call.Path, and stores it under call.NewHandle.
func (s *server) acquireLock(ctx context.Context, call *request) error {
	ctx, stopWatching := cancelOnDisconnect(ctx, call.socket)
	defer stopWatching()
	lock, err := s.lockRange(ctx, call)
	if err == nil {
		s.objects.Store(call.NewHandle, lock)
	}
	return err
}

func (s *server) lockRange(ctx context.Context, call *request) (*cowstore.Lock, error) {
	lockFile, acquireRange := s.client.TryLock, (*cowstore.Lock).TryAcquire
	if call.Blocking {
		lockFile, acquireRange = s.client.Lock, (*cowstore.Lock).Acquire
	}
	if call.Offset == 0 && call.Size == 0 {
		return lockFile(ctx, call.Path, call.LockMode)
	}
	file, err := s.client.Stat(ctx, call.Path)
	for err == nil {
		lock, locked := s.client.NewLock(file, cowstore.LockOptions{}), file
		file, err = acquireRange(lock, ctx, call.LockMode, cowstore.Range{Offset: call.Offset, Length: call.Size})
		if err == nil && file.Path != locked.Path {
			// The previous holder has renamed, removed or replaced the file.
			file, err = s.client.Stat(ctx, call.Path)
		}
		if err == nil && file.Identity == locked.Identity {
			return lock, nil
		}
		err = cmp.Or(err, lock.Release(ctx, cowstore.Range{}))
	}
	return nil, err
}

func (s *server) requireLocks(transaction *cowstore.Transaction, handles []handle) error {
	var locks []*cowstore.Lock
	for _, required := range handles {
		object, _ := s.objects.Load(required)
		lock, isLock := object.(*cowstore.Lock)
		if !isLock {
			return errcode.InvalidArgument.Errorf("handle=%d is not a held lock", required)
		}
		locks = append(locks, lock)
	}
	return transaction.RequireLocks(locks...)
}

// cancelOnDisconnect returns a context that ends if the parent, which sends nothing during a call, shuts socket down.
func cancelOnDisconnect(ctx context.Context, socket net.Conn) (_ context.Context, stopWatching func()) {
	ctx, cancel := context.WithCancel(ctx)
	var watcher sync.WaitGroup
	watcher.Go(func() {
		_, _ = socket.Read(make([]byte, 1))
		cancel()
	})
	return ctx, func() {
		_ = socket.SetReadDeadline(time.Now())
		watcher.Wait()
		_ = socket.SetReadDeadline(time.Time{})
	}
}
