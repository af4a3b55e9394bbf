package placement

import (
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/internal/catalog/placement/placementpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/placement/policy"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// The trend spans several days, so that neither a working day nor a sweep dominates it.
const spaceSampleInterval, spaceHistoryDuration = time.Hour, 3 * 24 * time.Hour

var (
	spaceHistoryTable  = state.NewTable[placementpb.SpaceHistory](108)
	spaceHistoryKey    = state.NewKey(0)
	recordSpaceCommand = state.NewCommand[placementpb.SpaceSample, protocol.Empty](106, "RecordSpace")
)

// applyRecordSpace also drops the samples that are later than the new one, as after a step of the clock.
func applyRecordSpace(tx *state.Tx, sample *placementpb.SpaceSample) (*protocol.Empty, error) {
	samples := slices.Clone(spaceHistoryTable.Get(tx, spaceHistoryKey).GetSamples())
	samples = slices.DeleteFunc(samples, func(earlier *placementpb.SpaceSample) bool {
		return earlier.Time >= sample.Time || sample.Time-earlier.Time > int64(spaceHistoryDuration)
	})
	spaceHistoryTable.Put(tx, spaceHistoryKey, &placementpb.SpaceHistory{Samples: append(samples, sample)})
	// That makes clusterMap.refresh read the row.
	mapVersionCounter.Increment(tx)
	return &protocol.Empty{}, nil
}

// sampleSpace counts three copies of each partition, so that neither an outage nor its repair looks like a trend.
func (s *Service) sampleSpace(cluster *policy.Cluster) *placementpb.SpaceSample {
	sample := &placementpb.SpaceSample{Time: s.options.Scheduler.WallTime().UnixNano()}
	for index := range cluster.Partitions {
		sample.StoredBytes += block.ReplicaCount * cluster.Partitions[index].Bytes
	}
	return sample
}

// planSpaceSample waits until a member of each partition has reported its size.
func (s *Service) planSpaceSample(reader state.Reader, cluster *policy.Cluster) []proposal {
	history, now := s.clusterMap.spaceHistory, s.options.Scheduler.WallTime().UnixNano()
	if len(history) > 0 && time.Duration(now-history[len(history)-1].Time).Abs() < spaceSampleInterval ||
		state.GetLevel(reader) < feature.Level3 || len(cluster.Partitions) == 0 ||
		slices.ContainsFunc(s.clusterMap.partitions, func(p *partitionEntry) bool { return !p.hasReportedCopy() }) {
		return nil
	}
	return []proposal{newProposal(recordSpaceCommand, s.sampleSpace(cluster))}
}

// fitSpaceTrend returns the least-squares slope through history and latest.
func fitSpaceTrend(history []*placementpb.SpaceSample, latest *placementpb.SpaceSample) *protocol.SpaceTrend {
	trend := &protocol.SpaceTrend{}
	count, sumX, sumY, sumXX, sumXY := 1.0, 0.0, 0.0, 0.0, 0.0
	for _, sample := range history {
		age := time.Duration(latest.Time - sample.Time)
		if age <= 0 {
			continue
		}
		x, y := -age.Hours()/24, float64(sample.StoredBytes-latest.StoredBytes)
		count, sumX, sumY, sumXX, sumXY = count+1, sumX+x, sumY+y, sumXX+x*x, sumXY+x*y
		trend.Period = max(trend.Period, int64(age))
	}
	if trend.Period > 0 {
		trend.BytesPerDay = (count*sumXY - sumX*sumY) / (count*sumXX - sumX*sumX)
	}
	return trend
}
