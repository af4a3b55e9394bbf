package survey

import (
	"cmp"
	"context"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
)

const (
	// maxRangeCount bounds the ranges of one response. The versions of the request get equal parts.
	maxRangeCount = 1 << 19
	// maxRememberedCount bounds the results of data blocks that a survey keeps for the versions that share them.
	maxRememberedCount = 1 << 18
	maxDataCheckCount  = 1 << 16
)

type byteRange struct{ start, end int64 }

// damage is the unreadable part of a subtree, relative to its first byte.
type damage struct {
	ranges          []byteRange
	hasSilentHolder bool
	// isComplete means that ranges includes those of the children.
	isComplete bool
}

// addRange requires ascending ranges. Beyond maxCount, it extends the last one.
func (d *damage) addRange(start, end int64, maxCount int) {
	if last := len(d.ranges) - 1; last >= 0 && (d.ranges[last].end >= start || len(d.ranges) >= maxCount) {
		d.ranges[last].end = max(d.ranges[last].end, end)
	} else {
		d.ranges = append(d.ranges, byteRange{start, end})
	}
}

// dataKey includes the capability, so that a false one makes no other version look damaged.
type dataKey struct {
	family block.FamilyID
	block.Range
}

// damageSurvey is the execution of one SurveyVersions.
type damageSurvey struct {
	*walker
	maxRangeCount int
	dataChecks    map[dataKey]*check
	hasLostData   bool
	response      protocol.SurveyVersionsResponse
}

func (s *Service) surveyVersions(
	ctx context.Context, request *protocol.SurveyVersionsRequest,
) (*protocol.SurveyVersionsResponse, error) {
	if err := limits.Check("number of versions", len(request.Versions), protocol.MaxSurveyedVersionCount); err != nil {
		return nil, err
	}
	end, err := s.beginWalk(ctx)
	if err != nil {
		return nil, err
	}
	defer end()
	survey := &damageSurvey{
		walker: s.newWalker(request.Depth), maxRangeCount: maxRangeCount / max(len(request.Versions), 1),
		dataChecks: map[dataKey]*check{},
	}
	tops := make([]*subtree, len(request.Versions))
	for index, version := range request.Versions {
		if root, err := tree.DecodeRoot(version.Root); err != nil {
			tops[index] = &subtree{failure: &check{}}
		} else {
			tops[index] = survey.addRoot(root)
		}
	}
	for len(survey.stack) > 0 {
		if err := survey.checkBatch(ctx); err != nil {
			return nil, err
		}
	}
	for index, version := range request.Versions {
		if tops[index] != nil {
			survey.reportVersion(version, survey.completeDamage(tops[index]))
		}
	}
	return &survey.response, nil
}

func (s *damageSurvey) checkBatch(ctx context.Context) error {
	nodeChecks, leaves, err := s.readBatch(ctx)
	if err != nil {
		return err
	}
	s.countResults(nodeChecks)
	for len(leaves) > 0 && err == nil {
		leaves, err = s.checkLeaves(ctx, leaves)
	}
	return err
}

// checkLeaves checks the data of the first leaves, up to about maxDataCheckCount new blocks, and returns the others.
func (s *damageSurvey) checkLeaves(ctx context.Context, leaves []leaf) (remaining []leaf, err error) {
	if len(s.dataChecks) > maxRememberedCount {
		clear(s.dataChecks)
	}
	var newChecks []*check
	count := 0
	for ; count < len(leaves) && len(newChecks) < maxDataCheckCount; count++ {
		current := leaves[count]
		current.visitSlots(func(_ int, slot tree.Slot) {
			for _, group := range tree.GroupByBlock(slot.ListSlices()) {
				if key := (dataKey{current.family, group[0].Range}); s.dataChecks[key] == nil {
					s.dataChecks[key] = &check{selection: tree.SelectSlices(current.family, group[:1])}
					newChecks = append(newChecks, s.dataChecks[key])
				}
			}
		})
	}
	if err := s.runChecks(ctx, newChecks, s.depth); err != nil {
		return nil, err
	}
	s.countResults(newChecks)
	for index := 0; index < count && s.hasLostData; index++ {
		s.recordLostSlices(leaves[index])
	}
	return leaves[count:], nil
}

func (s *damageSurvey) countResults(checks []*check) {
	for _, finished := range checks {
		s.response.BlockCount++
		s.hasLostData = s.hasLostData || finished.copyCount == 0
		if s.depth == protocol.CheckDepth_CHECK_DEPTH_ALL_COPIES && finished.copyCount > 0 &&
			finished.copyCount < block.ReplicaCount {
			s.response.DegradedBlockCount++
		}
	}
}

func (s *damageSurvey) recordLostSlices(current leaf) {
	current.visitSlots(func(index int, slot tree.Slot) {
		var lost []tree.Slice
		for _, group := range tree.GroupByBlock(slot.ListSlices()) {
			if result := s.dataChecks[dataKey{current.family, group[0].Range}]; result.copyCount == 0 {
				lost, current.hasSilentHolder = append(lost, group...), current.hasSilentHolder || result.hasSilentHolder
			}
		}
		slices.SortFunc(lost, func(a, b tree.Slice) int { return cmp.Compare(a.Position, b.Position) })
		for _, slice := range lost {
			start := int64(index) * int64(current.blockSize)
			current.addRange(start+int64(slice.Position), start+int64(slice.GetEndPosition()), s.maxRangeCount)
		}
	})
}

// computeSpan returns the number of bytes that a subtree at level covers, up to the largest file size.
func (k subtreeKey) computeSpan(level int) int64 {
	span := int64(k.blockSize)
	for range level {
		if span > tree.MaxFileSize/int64(k.fanout) {
			return tree.MaxFileSize
		}
		span *= int64(k.fanout)
	}
	return cmp.Or(span, tree.MaxFileSize)
}

func (s *damageSurvey) completeDamage(parent *subtree) *damage {
	if parent.isComplete {
		return &parent.damage
	}
	parent.isComplete = true
	if parent.failure != nil {
		parent.addRange(0, parent.computeSpan(parent.level), s.maxRangeCount)
		parent.hasSilentHolder = parent.failure.hasSilentHolder
	}
	for _, current := range parent.children {
		span := parent.computeSpan(parent.level - 1)
		if int64(current.slot) > tree.MaxFileSize/span {
			break
		}
		childDamage, offset := s.completeDamage(current.subtree), int64(current.slot)*span
		parent.hasSilentHolder = parent.hasSilentHolder || childDamage.hasSilentHolder
		for _, lost := range childDamage.ranges {
			parent.addRange(offset+lost.start, min(offset+lost.end, tree.MaxFileSize), s.maxRangeCount)
		}
	}
	return &parent.damage
}

func (s *damageSurvey) reportVersion(version *protocol.VersionRoot, found *damage) {
	report := &protocol.VersionDamage{Version: version.Version, HasSilentHolder: found.hasSilentHolder}
	for _, lost := range found.ranges {
		if end := min(lost.end, int64(version.Root.GetSize())); lost.start < end {
			report.Ranges = append(report.Ranges, &protocol.ByteRange{Offset: lost.start, Length: end - lost.start})
		}
	}
	if len(report.Ranges) > 0 {
		s.response.Damaged = append(s.response.Damaged, report)
	}
}
