package demo

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"time"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/base/units"
	"github.com/timbrel-animation/cowstore/internal/cli/devcluster"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	blockSize  = 64 << 10
	blockCount = 512
	fileSize   = blockCount * blockSize
	copyCount  = 3

	originalPath = "/show/shot/scene.usd"
	clonePath    = "/show/shot/scene-lighting.usd"
)

// scenario is the state that the steps share.
type scenario struct {
	cluster *devcluster.Cluster
	client  *cowstore.Client

	// originalContent and cloneContent are what the two paths must hold.
	originalContent, cloneContent []byte
	// oldReader has the clone's first version open.
	oldReader   *cowstore.Reader
	killedNodes []string
	// idleBytes and peakBytes are the block servers' disk usage without and with the files.
	idleBytes, peakBytes int64
}

func (s *scenario) listSteps() []step {
	return []step{
		{"Start 3 catalog replicas and 6 block servers as processes, with mutual TLS", s.startCluster},
		{"Put " + originalPath, s.putOriginal},
		{"Clone it to " + clonePath + ", and open the clone as a render would", s.cloneOriginal},
		{"Patch 3 blocks of the clone and commit", s.patchClone},
		{"Read all three versions", s.checkVersions},
		{"Kill the catalog leader and a block server", s.killNodes},
		{"Patch and commit again without them", s.patchClone},
		{"Read all three versions without them", s.checkVersions},
		{"Restart the two nodes", s.restartNodes},
		{"Delete both files", s.deleteFiles},
		{"Close the reader and wait for garbage collection", s.waitForSpace},
	}
}

func (s *scenario) startCluster(ctx context.Context) (string, error) {
	if err := s.cluster.Up(ctx); err != nil {
		return "", err
	}
	return s.measureHealthyCluster(ctx, &s.idleBytes)
}

func (s *scenario) measureHealthyCluster(ctx context.Context, allocatedBytes *int64) (string, error) {
	status, err := s.cluster.WaitForStatus(ctx, (*protocol.ClusterStatus).GetHealthy)
	if err != nil {
		return "", err
	}
	*allocatedBytes, err = s.cluster.MeasureStores()
	return fmt.Sprintf("healthy, led by %s; the stores occupy %s on disk",
		status.Leader, units.FormatSize(*allocatedBytes)), err
}

// commitFile commits one operation, and checks that it uploaded no more than maxUploadedBytes.
func (s *scenario) commitFile(
	ctx context.Context, maxUploadedBytes int64, stage func(*cowstore.Transaction) error,
) (string, error) {
	before := s.client.Statistics().UploadedBytes
	result, err := s.client.Update(ctx, stage)
	if err != nil {
		return "", err
	}
	uploadedBytes := int64(s.client.Statistics().UploadedBytes - before)
	if uploadedBytes > maxUploadedBytes {
		return "", fmt.Errorf("uploaded %d bytes, expected at most %d", uploadedBytes, maxUploadedBytes)
	}
	info := result.Files[0]
	return fmt.Sprintf("version %d has %s; uploaded %s",
		info.Version, units.FormatSize(info.Size), units.FormatSize(uploadedBytes)), nil
}

func (s *scenario) putOriginal(ctx context.Context) (string, error) {
	s.originalContent = make([]byte, fileSize)
	rand.Read(s.originalContent)
	return s.commitFile(ctx, math.MaxInt64, func(transaction *cowstore.Transaction) error {
		file, err := transaction.Create(ctx, originalPath)
		if err == nil {
			_, err = file.Write(s.originalContent)
		}
		return err
	})
}

func (s *scenario) cloneOriginal(ctx context.Context) (string, error) {
	s.cloneContent = bytes.Clone(s.originalContent)
	observation, err := s.commitFile(ctx, 0, func(transaction *cowstore.Transaction) error {
		return transaction.Copy(originalPath, clonePath)
	})
	if err == nil {
		s.oldReader, err = s.client.Open(ctx, clonePath)
	}
	return observation, err
}

func (s *scenario) patchClone(ctx context.Context) (string, error) {
	return s.commitFile(ctx, fileSize/10, func(transaction *cowstore.Transaction) error {
		file, err := transaction.Edit(ctx, clonePath)
		if err != nil {
			return err
		}
		for _, index := range []int64{0, blockCount / 2, blockCount - 1} {
			patch := s.cloneContent[index*blockSize:][:blockSize]
			rand.Read(patch)
			if _, err := file.WriteAt(patch, index*blockSize); err != nil {
				return err
			}
		}
		return nil
	})
}

func (s *scenario) checkVersions(ctx context.Context) (string, error) {
	for path, expected := range map[string][]byte{originalPath: s.originalContent, clonePath: s.cloneContent} {
		reader, err := s.client.Open(ctx, path)
		if err != nil {
			return "", err
		}
		if err := cmp.Or(checkContent(reader, expected), reader.Close()); err != nil {
			return "", err
		}
	}
	return fmt.Sprintf("a new reader sees the patch, the open reader still sees version %d, and the original is unchanged",
		s.oldReader.Info().Version), checkContent(s.oldReader, s.originalContent)
}

func checkContent(reader *cowstore.Reader, expected []byte) error {
	actual := bytes.NewBuffer(make([]byte, 0, len(expected)))
	if _, err := reader.WriteRangeTo(actual, 0, reader.Size()); err != nil {
		return err
	}
	if !bytes.Equal(actual.Bytes(), expected) {
		return fmt.Errorf("%s version %d differs from what was committed", reader.Info().Path, reader.Info().Version)
	}
	return nil
}

func (s *scenario) killNodes(ctx context.Context) (string, error) {
	hasLeader := func(status *protocol.ClusterStatus) bool { return status.Leader != "" }
	status, err := s.cluster.WaitForStatus(ctx, hasLeader)
	if err != nil {
		return "", err
	}
	s.killedNodes = []string{status.Leader, devcluster.RoleBlockServer + "-1"}
	for _, name := range s.killedNodes {
		if err := s.cluster.KillNode(ctx, name); err != nil {
			return "", err
		}
	}
	status, err = s.cluster.WaitForStatus(ctx, hasLeader)
	return fmt.Sprintf("sent SIGKILL to %s and %s; %s leads now",
		s.killedNodes[0], s.killedNodes[1], status.GetLeader()), err
}

func (s *scenario) restartNodes(ctx context.Context) (string, error) {
	for _, name := range s.killedNodes {
		if err := s.cluster.StartNode(ctx, name); err != nil {
			return "", err
		}
	}
	observation, err := s.measureHealthyCluster(ctx, &s.peakBytes)
	if err == nil && s.peakBytes < copyCount*fileSize {
		return "", fmt.Errorf("the stores occupy %d bytes, too few for %d copies of %d bytes",
			s.peakBytes, copyCount, fileSize)
	}
	return observation, err
}

func (s *scenario) deleteFiles(ctx context.Context) (string, error) {
	_, err := s.client.Update(ctx, func(transaction *cowstore.Transaction) error {
		return cmp.Or(transaction.Remove(originalPath), transaction.Remove(clonePath))
	})
	if err != nil {
		return "", err
	}
	if _, err := s.client.Stat(ctx, clonePath); !errors.Is(err, fs.ErrNotExist) {
		return "", cmp.Or(err, fmt.Errorf("%s still exists", clonePath))
	}
	return "the paths are gone, and the open reader still reads its whole version", checkContent(
		s.oldReader, s.originalContent)
}

func (s *scenario) waitForSpace(ctx context.Context) (string, error) {
	if err := s.oldReader.Close(); err != nil {
		return "", err
	}
	// The indexes and their logs keep a little of what they grew by.
	limit := s.idleBytes + (s.peakBytes-s.idleBytes)/10
	var allocatedBytes int64
	err := sched.Poll(ctx, sched.System, 200*time.Millisecond, func() (_ bool, err error) {
		allocatedBytes, err = s.cluster.MeasureStores()
		return allocatedBytes <= limit, err
	})
	if err != nil {
		return "", fmt.Errorf("the stores occupy %d bytes, expected at most %d: %w", allocatedBytes, limit, err)
	}
	return fmt.Sprintf("the stores shrank from %s to %s on disk",
		units.FormatSize(s.peakBytes), units.FormatSize(allocatedBytes)), nil
}
