package protocol

import "github.com/timbrel-animation/cowstore/internal/base/rpc"

// Methods that manage the catalog's membership. IDs 130-139 are the replicas' own methods, in package consensus.
var (
	// ListCatalogReplicas is answered by any replica from its own state.
	ListCatalogReplicas = rpc.NewMethod[Empty, CatalogReplicaList](120,
		"ListCatalogReplicas", rpc.RoleUser, rpc.UnremovedKinds...)
	// AddCatalogReplica asks the leader to add a learner, which becomes a voter once it has caught up.
	AddCatalogReplica = rpc.NewMethod[CatalogReplicaRequest, Empty](121, "AddCatalogReplica", rpc.RoleAdmin)
	// RemoveCatalogReplica asks the leader to remove a replica.
	RemoveCatalogReplica = rpc.NewMethod[CatalogReplicaRequest, Empty](122, "RemoveCatalogReplica", rpc.RoleAdmin)
	// TrustCatalogDisk tells the named replica to end its recovery without the replicas that do not answer (R14).
	// Every other replica returns errcode.NotFound.
	TrustCatalogDisk = rpc.NewMethod[CatalogReplicaRequest, Empty](123, "TrustCatalogDisk", rpc.RoleAdmin)
	// SyncWitness makes a block server store a record, unless it has a higher one, and returns what it has stored.
	SyncWitness = rpc.NewMethod[SyncWitnessRequest, WitnessState](133,
		"SyncWitness", rpc.RoleServer, rpc.KindCatalog, rpc.KindUnlisted)
)
