package main

import (
	"context"
	"fmt"
	"strings"

	etcd "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
)

const (
	etcdCount      = 3
	etcdClientPort = 7310
	etcdPeerPort   = 7320
)

// rootStore maps names to values in etcd.
type rootStore struct{ client *etcd.Client }

// startEtcd returns a client of the leader, which saves etcd a forwarding hop.
func startEtcd(ctx context.Context, servers *processGroup) (roots rootStore, err error) {
	formatURL := func(port int) string { return fmt.Sprintf("http://%s:%d", loopback, port) }
	var members, endpoints []string
	for index := range etcdCount {
		members = append(members, fmt.Sprintf("etcd%d=%s", index, formatURL(etcdPeerPort+index)))
		endpoints = append(endpoints, formatURL(etcdClientPort+index))
	}
	for index, endpoint := range endpoints {
		name, peerURL, _ := strings.Cut(members[index], "=")
		err := servers.startProcess("etcd", "--name="+name, "--initial-cluster="+strings.Join(members, ","),
			"--listen-client-urls="+endpoint, "--advertise-client-urls="+endpoint,
			"--listen-peer-urls="+peerURL, "--initial-advertise-peer-urls="+peerURL)
		if err != nil {
			return roots, err
		}
	}
	if roots.client, err = etcd.New(etcd.Config{Endpoints: endpoints, Logger: zap.NewNop()}); err != nil {
		return roots, err
	}
	return roots, waitUntilReady(ctx, "etcd", func(ctx context.Context) error {
		for _, endpoint := range endpoints {
			if status, err := roots.client.Status(ctx, endpoint); err == nil && status.Leader == status.Header.MemberId {
				roots.client.SetEndpoints(endpoint)
				return nil
			}
		}
		return fmt.Errorf("none of %v leads", endpoints)
	})
}

// getValue is a linearizable read. An absent name has revision 0.
func (s rootStore) getValue(ctx context.Context, name string) (value []byte, revision int64, err error) {
	response, err := s.client.Get(ctx, name)
	if err != nil || len(response.Kvs) == 0 {
		return nil, 0, err
	}
	return response.Kvs[0].Value, response.Kvs[0].ModRevision, nil
}

func (s rootStore) compareAndSwap(
	ctx context.Context, name string, revision int64, value []byte,
) (swapped bool, err error) {
	response, err := s.client.Txn(ctx).If(etcd.Compare(etcd.ModRevision(name), "=", revision)).
		Then(etcd.OpPut(name, string(value))).Commit()
	return err == nil && response.Succeeded, err
}

func (s rootStore) createName(ctx context.Context, name string, value []byte) error {
	swapped, err := s.compareAndSwap(ctx, name, 0, value)
	if err == nil && !swapped {
		return fmt.Errorf("name %q exists", name)
	}
	return err
}
