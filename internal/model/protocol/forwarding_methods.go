package protocol

import (
	"slices"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
)

// Methods by which clients, proxies and catalog replicas coordinate.
var (
	// Watch answers once a Topic has another version than the request's, or after the request's max_wait. Catalog
	// replicas serve it from their state, and proxies from one watch of their own.
	Watch = rpc.NewMethod[WatchRequest, WatchResponse](300, "Watch", rpc.RoleUser, rpc.AllKinds...)
	// AwaitCredits answers once the caller's windows at a catalog replica differ enough from those of the request.
	AwaitCredits = rpc.NewMethod[CreditWindows, CreditWindows](301, "AwaitCredits", rpc.RoleServer, rpc.KindProxy)
	// ProbeProxy is answered by a proxy at once.
	ProbeProxy = rpc.NewMethod[ProxyProbe, ProxyHealth](302, "ProbeProxy", rpc.RoleUser, rpc.AllKinds...)
	// GetProxyRevocations returns the credential IDs that a proxy refuses.
	GetProxyRevocations = rpc.NewMethod[Empty, RevocationList](303,
		"GetProxyRevocations", rpc.RoleServer, rpc.KindBlockServer)
	// CallLeader makes a catalog replica forward one try of a request, with its payload, as a proxy would.
	CallLeader = rpc.NewMethod[CallLeaderRequest, CallLeaderResponse](304, "CallLeader", rpc.RoleUser)
)

// TopicOption modifies a Topic.
type TopicOption uint8

const (
	// ForNodes refuses the topic to users and administrators.
	ForNodes TopicOption = iota + 1
	// FromAnyReplica lets followers serve the topic. Block servers then watch it there, and trust no proxy with it.
	// Without it, only the leader has the topic.
	FromAnyReplica
)

// TopicDescriptor identifies a Topic.
type TopicDescriptor struct {
	Name                         string
	IsForNodes, IsFromAnyReplica bool
}

// Topic is a small value that the catalog pushes whenever it changes. A watcher may miss intermediate values, and may
// see an earlier one again after its source has changed. A pointer to Message implements proto.Message.
type Topic[Message any] struct{ *TopicDescriptor }

// topics is written only during the package's initialization.
var topics []*TopicDescriptor

// NewTopic declares a topic, which every proxy then serves. It initializes a variable of this package.
func NewTopic[Message any](name string, options ...TopicOption) Topic[Message] {
	descriptor := &TopicDescriptor{
		Name: name, IsForNodes: slices.Contains(options, ForNodes),
		IsFromAnyReplica: slices.Contains(options, FromAnyReplica),
	}
	topics = append(topics, descriptor)
	return Topic[Message]{descriptor}
}

// ListTopics returns every declared topic. The caller must not modify the result.
func ListTopics() []*TopicDescriptor { return topics }

// The topics of the cluster's membership.
var (
	MembershipTopic = NewTopic[Membership]("membership", FromAnyReplica)
	// RevocationTopic tells a node when to call ListRevocations.
	RevocationTopic = NewTopic[RevocationVersion]("revocations", ForNodes, FromAnyReplica)
)

// Lane is a kind of forwarded request that has its own window of credits, so that it never waits behind another kind.
type Lane int

// The lanes.
const (
	// ReadLane has the methods of IsServedByFollowers, BulkLane the other requests of at least minBulkSize bytes, and
	// WriteLane the rest.
	ReadLane Lane = iota
	WriteLane
	BulkLane
	LaneCount
)

// InitialWindow is the credits of each Lane in which a proxy has sent nothing lately.
const InitialWindow = 64

const (
	minBulkSize    = 16 << 10
	bytesPerCredit = 1 << 10
)

// ComputeCredits returns the lane and the cost of a forwarded request. The cost is 0 for ForwardLongPoll, and for a
// small serial patch, which waits in order as a request for a turn does.
func ComputeCredits(method *rpc.Descriptor, body []byte) (lane Lane, cost int64) {
	switch cost = 1 + int64(len(body))/bytesPerCredit; {
	case GetForwardingClass(method) == ForwardLongPoll,
		method == Merge.Descriptor && len(body) < minBulkSize && isSerialPatch(body):
		return WriteLane, 0
	case IsServedByFollowers(method):
		return ReadLane, cost
	case len(body) >= minBulkSize:
		return BulkLane, cost
	}
	return WriteLane, cost
}
