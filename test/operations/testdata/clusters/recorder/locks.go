package main

import (
	"context"

	"github.com/timbrel-animation/cowstore"
)

func init() {
	acquireLocks = func(ctx context.Context, client *cowstore.Client, directory string) {
		requireValue(client.Lock(ctx, directory+"/shot/scene", cowstore.LockExclusive))
		lock := client.NewLock(requireValue(client.Stat(ctx, directory+"/shot/clone")), cowstore.LockOptions{})
		requireValue(lock.Acquire(ctx, cowstore.LockExclusive, cowstore.Range{Offset: 10, Length: 20}))
	}
}
