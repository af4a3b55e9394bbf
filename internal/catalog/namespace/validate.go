package namespace

import (
	"cmp"
	"math/bits"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// The checks in this file depend on the request alone. Every duplicate of a request fails them in the same way, so
// their errors need no log entry (R7).

// modeMask covers the permission, setuid, setgid and sticky bits.
const modeMask = 0o7777

func validateCommit(request *protocol.CommitRequest) error {
	if request.Attempt == nil {
		return errcode.InvalidArgument.Errorf("commit has no attempt")
	}
	if err := cmp.Or(
		limits.Check("number of operations in one commit", len(request.Operations), getOperationLimit(request)),
		validateMirrorUpdate(request.Mirror),
		limits.Check("number of transactions in one commit",
			len(request.AdditionalTransactions), limits.MaxTransactionsPerCommit),
		limits.Check("size of a commit request in bytes", proto.Size(request), limits.MaxCommitSize),
		validateTransactions(block.TransactionID(request.Attempt.Transaction).Lease(), request.AdditionalTransactions),
	); err != nil {
		return err
	}
	for _, operation := range request.Operations {
		err := cmp.Or(validatePaths(operation.Path), validateKind(operation), validateAttributes(operation.Attributes))
		if err != nil {
			return err
		}
	}
	return nil
}

func validateKind(operation *protocol.Operation) error {
	switch kind := operation.Kind.(type) {
	case nil:
		// A kind from a newer client must stay out of the log, where a newer replica would execute it.
		return errcode.InvalidArgument.Errorf("operation on %q has no kind that this catalog supports", operation.Path)
	case *protocol.Operation_Write:
		return validateRoot(kind.Write.GetRoot())
	case *protocol.Operation_Clone:
		return validatePaths(kind.Clone.GetSourcePath())
	case *protocol.Operation_Rename:
		return validatePaths(kind.Rename.GetSourcePath())
	case *protocol.Operation_MakeSymlink:
		return validateText("symlink target", kind.MakeSymlink.GetTarget(), limits.MaxPathLength)
	}
	return nil
}

func validateRoot(root *protocol.Root) error {
	if size := root.GetBlockSize(); size < block.MinSize || size > block.MaxSize || bits.OnesCount32(size) != 1 {
		return errcode.InvalidArgument.Errorf("root has block_size=%d, expected a power of two from %d to %d",
			size, block.MinSize, block.MaxSize)
	}
	_, err := block.DecodePointer(root.Pointer)
	return cmp.Or(err, limits.Check("file size in bytes", root.Size, limits.MaxFileSize))
}

func validateAttributes(changes *protocol.AttributeChanges) error {
	if mode := changes.GetMode(); mode&^modeMask != 0 {
		return errcode.InvalidArgument.Errorf("mode %#o has bits outside %#o", mode, modeMask)
	}
	if err := validateOwnership(changes.GetOwnership()); err != nil {
		return err
	}
	for _, attribute := range changes.GetSetExtendedAttributes() {
		if err := validateText("extended attribute name", attribute.Name, limits.MaxExtendedAttributeNameLength); err != nil {
			return err
		}
	}
	return nil
}

func validateText(description, text string, maximumLength int) error {
	if text == "" || strings.ContainsRune(text, 0) {
		return errcode.InvalidArgument.Errorf("%s is empty or contains NUL", description)
	}
	return limits.Check(description+" length in bytes", len(text), maximumLength)
}

func validatePaths(paths ...string) error {
	for _, path := range paths {
		if _, err := limits.CleanEntryPath(path); err != nil {
			return err
		}
	}
	return nil
}

func validateTransactions(owner block.LeaseID, transactions []uint64) error {
	for _, transaction := range transactions {
		if block.TransactionID(transaction).Lease() != owner {
			return errcode.PermissionDenied.Errorf("transaction %d does not belong to lease %d", transaction, owner)
		}
	}
	return nil
}

func validateRenewal(request *protocol.RenewLeaseRequest) error {
	return cmp.Or(
		limits.Check("number of pinned versions", len(request.PinnedVersions), limits.MaxPinsPerLease),
		limits.Check("number of received transactions in one renewal",
			len(request.ReceivedTransactions), limits.MaxTransactionsPerRenewal),
		limits.Check("number of abandoned transactions in one renewal",
			len(request.AbandonedTransactions), limits.MaxTransactionsPerRenewal),
		validateTransactions(block.LeaseID(request.Lease), request.ReceivedTransactions),
		validateTransactions(block.LeaseID(request.Lease), request.AbandonedTransactions),
	)
}

func validatePatches(commit *protocol.CommitRequest, patches []Patch) error {
	seen := make(map[uint64]bool, len(patches)+1)
	if commit != nil {
		if err := validateCommit(commit); err != nil {
			return err
		}
		seen[commit.Attempt.Transaction] = true
	}
	for _, patch := range patches {
		transaction := patch.Attempt.GetTransaction()
		if seen[transaction] {
			return errcode.InvalidArgument.Errorf("transaction %d appears twice in one batch of patches", transaction)
		}
		seen[transaction] = true
		if patch.Refusal != nil && patch.Refusal.Refusal == nil {
			return errcode.InvalidArgument.Errorf("refusal of transaction %d has no error", transaction)
		}
	}
	return limits.Check("number of patches in one batch", len(patches), limits.MaxOperationsPerCommit)
}
