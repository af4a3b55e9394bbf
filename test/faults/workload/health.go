package workload

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"time"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/cli/inspect"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
	"github.com/timbrel-animation/cowstore/internal/network/connection"
	"github.com/timbrel-animation/cowstore/test/faults/history"
)

const (
	healthInterval = 3 * time.Second
	// probeFileCount files are replaced in turn, so they have blocks of many ages and partitions.
	probeFileCount = 8
)

// healthProber tests what a healthy status implies.
type healthProber struct {
	*workload
	cluster    *connection.Connection
	roundCount int
	// garbage has the replaced versions that may still be stored, oldest first.
	garbage []replacedVersion
}

type replacedVersion struct {
	root     tree.Root
	deadline time.Time
}

func (w *workload) getProbeDirectory() string { return w.directory + "-health" }

// recordHealth runs the probes if the status is healthy.
func (p *healthProber) recordHealth(ctx context.Context) {
	runProbe := func(probe func(context.Context) error) error {
		ctx, cancel := context.WithTimeout(ctx, min(p.RequestTimeout, healthInterval))
		defer cancel()
		return probe(ctx)
	}
	event := history.Event{Kind: history.KindHealth, Start: p.record.GetTime(), ProbeErrors: map[string]string{}}
	if runProbe(p.checkStatus) == nil {
		for name, probe := range map[string]func(context.Context) error{
			"new client": p.publishAndRead, "copies": p.checkCopies, "garbage": p.checkGarbage,
		} {
			if err := runProbe(probe); err != nil {
				event.ProbeErrors[name] = err.Error()
			}
		}
	}
	p.record.AppendEvent(event)
}

func (p *healthProber) checkStatus(ctx context.Context) error {
	status, err := catalogclient.Call(ctx, p.cluster.Catalog, protocol.GetStatus, &protocol.Empty{})
	if err == nil && !status.Healthy {
		return errors.New("the cluster is not healthy")
	}
	return err
}

func (p *healthProber) publishAndRead(ctx context.Context) error {
	library, err := p.dialLibrary(ctx)
	if err != nil {
		return err
	}
	defer library.Close()
	p.roundCount++
	path, expected := fmt.Sprint(p.getProbeDirectory(), "/", p.roundCount%probeFileCount), []byte(rand.Text())
	// If this fails, the replaced version is not tracked.
	previous, _ := catalogclient.Call(ctx, p.cluster.Catalog, protocol.Lookup, &protocol.LookupRequest{Path: path})
	if _, err := library.Update(ctx, func(transaction *cowstore.Transaction) error {
		output, err := transaction.Create(ctx, path, cowstore.Force())
		if err == nil {
			_, err = output.Write(expected)
		}
		return err
	}); err != nil {
		return err
	}
	if root, err := tree.DecodeRoot(previous.GetFile().GetRoot()); previous != nil && err == nil {
		p.garbage = append(p.garbage, replacedVersion{root, time.Now().Add(p.SpaceDeadline)})
	}
	input, err := library.Open(ctx, path)
	if err != nil {
		return err
	}
	defer input.Close()
	content, err := io.ReadAll(input)
	if err == nil && !bytes.Equal(content, expected) {
		return fmt.Errorf("%s has content=%q, expected %q", path, content, expected)
	}
	return err
}

func (p *healthProber) checkCopies(ctx context.Context) error {
	report, err := inspect.Verify(ctx, inspect.VerifyOptions{
		Scheduler: sched.System, Catalog: p.cluster.Catalog, Caller: p.cluster.Caller,
		Path: p.getProbeDirectory(), CheckData: true,
	})
	if len(report.Damaged) > 0 {
		return fmt.Errorf("a block lacks a copy: %+v", report.Damaged[0])
	}
	return err
}

func (p *healthProber) checkGarbage(ctx context.Context) error {
	collector, err := catalogclient.Call(ctx, p.cluster.Catalog, protocol.GetGCStatus, &protocol.Empty{})
	for err == nil && !collector.Paused && len(p.garbage) > 0 && time.Now().After(p.garbage[0].deadline) {
		if err = p.checkFreed(ctx, p.garbage[0].root); err == nil {
			p.garbage = p.garbage[1:]
		}
	}
	return err
}

func (p *healthProber) checkFreed(ctx context.Context, root tree.Root) error {
	partition := uint32(root.Pointer.ID.Partition)
	response, err := catalogclient.Call(ctx, p.cluster.Catalog, protocol.GetRoutes,
		&protocol.GetRoutesRequest{Partitions: []uint32{partition}})
	for _, route := range response.GetRoutes() {
		if route.Partition != partition {
			continue
		}
		for _, member := range route.Members {
			request := protocol.NewGetBlockRequest(member.Store, block.SelectBlock(root.Family, root.Pointer))
			if _, err := protocol.CheckBlock.Call(ctx, p.cluster.Caller, member.Address, request); err == nil {
				return fmt.Errorf("block %s is on %s after its deadline", root.Pointer.ID, member.Address)
			}
		}
	}
	return err
}

func (w *workload) removeProbeFiles(ctx context.Context) error {
	return retryCall(func() error {
		_, err := w.clients[0].library.Update(ctx, func(transaction *cowstore.Transaction) error {
			return transaction.Remove(w.getProbeDirectory(), cowstore.Recursive())
		})
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
}
