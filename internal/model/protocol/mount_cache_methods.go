package protocol

import (
	"hash/fnv"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
)

// Methods of the caches of mounts. Those with a session fail with errcode.Stale if the node does not have it.
var (
	// ReadDirectories is served by every catalog replica. It subscribes to nothing.
	ReadDirectories = rpc.NewMethod[ReadDirectoriesRequest, ReadDirectoriesResponse](440, "ReadDirectories", rpc.RoleUser)

	// LoadDirectories and RenewMountCache are served by a proxy, or by the one that the leader embeds. LoadDirectories is
	// ReadDirectories that subscribes the session to the keys of the cacheable copies.
	LoadDirectories = rpc.NewMethod[ReadDirectoriesRequest, ReadDirectoriesResponse](441, "LoadDirectories", rpc.RoleUser)
	RenewMountCache = rpc.NewMethod[CacheRenewal, CacheGrant](442, "RenewMountCache", rpc.RoleUser)

	// SubscribeCache and RenewProxyCache are served by the leader.
	SubscribeCache = rpc.NewMethod[CacheSubscription, CacheSubscription](
		443, "SubscribeCache", rpc.RoleServer, rpc.KindProxy)
	RenewProxyCache = rpc.NewMethod[CacheRenewal, CacheGrant](444, "RenewProxyCache", rpc.RoleServer, rpc.KindProxy)
)

const (
	// CacheLeaseDuration is how long a mount uses a lease, from the sending of its request.
	CacheLeaseDuration = 200 * time.Millisecond
	// HonoredCacheLeaseDuration is how long a proxy and the leader honor it, from the arrival of the request. The
	// difference allows for a mount whose clock is 15% slow.
	HonoredCacheLeaseDuration = 240 * time.Millisecond
	// CachePollTimeout is below the silence after which a client suspects its proxy or the leader.
	CachePollTimeout = 200 * time.Millisecond
)

// A cache key names a part of the catalog's state on which copies of directories depend. Its lowest bits are its kind.
// Keys are stored, so they are part of the catalog's format.
const (
	contentKeyKind = iota
	locationKeyKind
	userKeyKind
	ownedKeyKind
	keyKindBitCount = 2
)

// NewContentKey stands for the entries, the attributes and the name of a directory, without the attributes of its
// subdirectories.
func NewContentKey(directory uint64) uint64 { return directory<<keyKindBitCount + contentKeyKind }

// DecodeContentKey is the inverse of NewContentKey and NewOwnedKey. ok is false for a key of another kind.
func DecodeContentKey(key uint64) (directory uint64, ok bool) {
	return key >> keyKindBitCount, key&(1<<keyKindBitCount-1) == contentKeyKind || IsOwnedKey(key)
}

// NewOwnedKey is NewContentKey for the copy of one mount, the owner. Its own commits do not revoke it.
func NewOwnedKey(directory uint64) uint64 { return directory<<keyKindBitCount + ownedKeyKind }

// IsOwnedKey reports whether key is a result of NewOwnedKey.
func IsOwnedKey(key uint64) bool { return key&(1<<keyKindBitCount-1) == ownedKeyKind }

// NewLocationKey stands for the parent and the name of a directory, on which the paths and grants below it depend.
func NewLocationKey(directory uint64) uint64 { return directory<<keyKindBitCount + locationKeyKind }

// NewUserKey stands for a user's credentials and grants. A collision only causes additional invalidations.
func NewUserKey(name string) uint64 {
	hash := fnv.New64a()
	hash.Write([]byte(name))
	return hash.Sum64()<<keyKindBitCount + userKeyKind
}

// GetKeyOwner returns the owner for which the request subscribes to key, or 0.
func (s *CacheSubscription) GetKeyOwner(key uint64) uint64 {
	if IsOwnedKey(key) {
		return s.Owner
	}
	return 0
}
