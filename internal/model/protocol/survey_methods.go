package protocol

import (
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/model/block"
)

// Methods of a block server that examine versions and stores, from feature level 3.
var (
	// SurveyVersions walks trees and finds their unreadable ranges. A root is the capability to read its version.
	SurveyVersions = rpc.NewMethod[SurveyVersionsRequest, SurveyVersionsResponse](470,
		"SurveyVersions", rpc.RoleUser, rpc.KindCatalog)
	// InspectBlocks is a batch of checks and node reads, in the background class of each disk.
	InspectBlocks = rpc.NewMethod[InspectBlocksRequest, InspectBlocksResponse](471,
		"InspectBlocks", rpc.RoleServer, rpc.KindBlockServer)
	// SampleBlocks draws blocks in proportion to their lengths.
	SampleBlocks = rpc.NewMethod[SampleBlocksRequest, SampleBlocksResponse](472,
		"SampleBlocks", rpc.RoleServer, rpc.KindCatalog)
	// AttributeBlocks walks trees until it has found each sample.
	AttributeBlocks = rpc.NewMethod[AttributeBlocksRequest, AttributeBlocksResponse](473,
		"AttributeBlocks", rpc.RoleServer, rpc.KindCatalog)
)

// Methods of the catalog for the same. Followers answer the first three.
var (
	ListVersionRoots = rpc.NewMethod[ListVersionRootsRequest, VersionRootPage](474,
		"ListVersionRoots", rpc.RoleAdmin, rpc.KindCatalog)
	// GetVersionDescriptions takes up to MaxDescribedVersionCount versions.
	GetVersionDescriptions = rpc.NewMethod[DescribeVersionsRequest, VersionDescriptionList](475,
		"GetVersionDescriptions", rpc.RoleAdmin, rpc.KindCatalog)
	ListPins = rpc.NewMethod[ListPinsRequest, PinList](476, "ListPins", rpc.RoleAdmin)
	// ConfigureVerification starts a verification unless one is running, or cancels it.
	ConfigureVerification = rpc.NewMethod[ConfigureVerificationRequest, Verification](477,
		"ConfigureVerification", rpc.RoleAdmin)
	GetVerification = rpc.NewMethod[Empty, Verification](478, "GetVerification", rpc.RoleAdmin)
	// GetSpaceShares begins an estimate unless one is running, and returns the best result at the end of its wait.
	GetSpaceShares = rpc.NewMethod[GetSpaceSharesRequest, SpaceShares](480, "GetSpaceShares", rpc.RoleAdmin)
)

// GetClientLoad is answered by every node, after it has counted its clients' requests for the request's duration.
var GetClientLoad = rpc.NewMethod[MeasureLoadRequest, ClientLoadList](479, "GetClientLoad", rpc.RoleAdmin)

const (
	// MaxSurveyedVersionCount bounds SurveyVersionsRequest.Versions.
	MaxSurveyedVersionCount = 8192
	// MaxDescribedVersionCount keeps the longest paths within one message.
	MaxDescribedVersionCount = 1024
)

// GetKey returns the key of the sampled block.
func (s *BlockSample) GetKey() block.Key {
	return block.Key{Family: block.FamilyID(s.Family), ID: block.ID{
		Transaction: block.TransactionID(s.Transaction), Sequence: s.Sequence, Partition: block.PartitionID(s.Partition),
	}}
}
