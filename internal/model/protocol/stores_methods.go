package protocol

import "github.com/timbrel-animation/cowstore/internal/base/rpc"

// Methods of the catalog leader for single stores, from feature level 3.
var (
	ListStores = rpc.NewMethod[ListStoresRequest, StoreList](460, "ListStores", rpc.RoleAdmin)
	// AddStore passes the request on to its server, as OpenStore.
	AddStore      = rpc.NewMethod[AddStoreRequest, StoreLocation](461, "AddStore", rpc.RoleAdmin)
	SetStoreState = rpc.NewMethod[SetStoreStateRequest, Empty](462, "SetStoreState", rpc.RoleAdmin)
)

// Methods of a block server that change the stores of its configuration. Both are idempotent.
var (
	// OpenStore returns once the directory is locked. The store may still be recovering its index.
	OpenStore = rpc.NewMethod[AddStoreRequest, StoreLocation](463, "OpenStore", rpc.RoleServer, rpc.KindCatalog)
	// CloseStore refuses a working store that has a partition or another ID. It deletes no file.
	CloseStore = rpc.NewMethod[StoreLocation, Empty](464, "CloseStore", rpc.RoleServer, rpc.KindCatalog)
)
