package cowstore

import (
	"bytes"
	"io/fs"
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/filemode"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// OperationOption modifies one operation of a Transaction. The zero value has no effect. An operation fails with
// fs.ErrInvalid if it is given an option that does not apply to it, or two preconditions.
type OperationOption struct {
	name  string
	kind  optionKind
	apply func(*operationOptions)
}

// optionKind is a set of kinds of options.
type optionKind uint8

const kindNone optionKind = 0

const (
	kindPrecondition optionKind = 1 << iota
	kindAttribute
	kindSourceVersion
	kindRecursive
	kindMerge
	kindRebase
	kindKeepOpen

	entryKinds = kindPrecondition | kindAttribute
	fileKinds  = entryKinds | kindKeepOpen
	editKinds  = fileKinds | kindMerge | kindRebase
)

// IfVersion requires the path to be at version. It has no effect if version is 0.
func IfVersion(version Version) OperationOption {
	if version == 0 {
		return OperationOption{}
	}
	return OperationOption{"IfVersion", kindPrecondition, func(o *operationOptions) { o.expectedVersion = version }}
}

// IfAbsent requires that the path does not exist. It is the default of every operation that creates an entry, except
// Replace.
func IfAbsent() OperationOption { return OperationOption{name: "IfAbsent", kind: kindPrecondition} }

// Force accepts the path in any state. An existing file gets a new version, and keeps its history.
func Force() OperationOption {
	return OperationOption{"Force", kindPrecondition, func(o *operationOptions) { o.force = true }}
}

// SourceVersion selects the version that Clone, Copy or Restore takes, or requires the source of Rename to be at it.
func SourceVersion(version Version) OperationOption {
	return OperationOption{"SourceVersion", kindSourceVersion, func(o *operationOptions) { o.sourceVersion = version }}
}

// Recursive lets Remove and Restore apply to a directory with all of its content.
func Recursive() OperationOption { return OperationOption{name: "Recursive", kind: kindRecursive} }

// Merge commits an edit on top of concurrent commits to the same file, provided that they changed neither its size nor
// any block that the edit writes. The catalog combines such edits, so many writers can share one file. The edit must be
// the only operation of its transaction, and sets no attributes. IfVersion then selects the base version.
func Merge() OperationOption { return OperationOption{name: "Merge", kind: kindMerge} }

// MergeAppends is Merge for a file to which other writers append. An edit that keeps the size also commits if the file
// has grown. An edit that only appends is committed after the concurrent appends, as with O_APPEND:
// CommitResult.AppendShift says how far it moved. Any other edit, and any with Truncate, has the condition of Merge.
func MergeAppends() OperationOption {
	return OperationOption{"MergeAppends", kindMerge, func(o *operationOptions) { o.allowsGrowth = true }}
}

// Rebase makes Commit retry an edit that lost to a concurrent commit, under the same condition as Merge. Commit waits
// for its turn among the file's other writers and reapplies the edit to the current version, reusing the uploaded
// data. Unlike Merge, it gives each edit a version of its own, and works in a transaction with several operations.
func Rebase() OperationOption { return OperationOption{name: "Rebase", kind: kindRebase} }

// KeepOpen makes Commit open the file's new version, which File.Committed then returns. Unlike a later OpenVersion,
// this cannot lose a race with the garbage collector.
func KeepOpen() OperationOption { return OperationOption{name: "KeepOpen", kind: kindKeepOpen} }

// WithMode sets the permission, setuid, setgid and sticky bits. It ignores the other bits of mode.
func WithMode(mode fs.FileMode) OperationOption {
	return newAttributeOption("WithMode", func(changes *protocol.AttributeChanges) {
		changes.Mode = new(filemode.Encode(mode))
	})
}

// WithModifiedTime sets the modification time, which otherwise is the time of the commit.
func WithModifiedTime(modified time.Time) OperationOption {
	return newAttributeOption("WithModifiedTime", func(changes *protocol.AttributeChanges) {
		// Unlike UnixNano, Sub saturates outside the years 1678 to 2262.
		changes.ModifiedTime = new(modified.Sub(time.Unix(0, 0)).Nanoseconds())
	})
}

// WithExtendedAttribute sets one extended attribute.
func WithExtendedAttribute(name string, value []byte) OperationOption {
	attribute := &protocol.ExtendedAttribute{Name: name, Value: bytes.Clone(value)}
	return newAttributeOption("WithExtendedAttribute", func(changes *protocol.AttributeChanges) {
		dropAttributeChange(changes, name)
		changes.SetExtendedAttributes = append(changes.SetExtendedAttributes, attribute)
	})
}

// WithoutExtendedAttribute removes one extended attribute.
func WithoutExtendedAttribute(name string) OperationOption {
	return newAttributeOption("WithoutExtendedAttribute", func(changes *protocol.AttributeChanges) {
		dropAttributeChange(changes, name)
		changes.RemoveExtendedAttributes = append(changes.RemoveExtendedAttributes, name)
	})
}

func newAttributeOption(name string, edit attributeEdit) OperationOption {
	return OperationOption{name, kindAttribute, func(o *operationOptions) {
		o.attributeEdits = append(o.attributeEdits, edit)
	}}
}

// dropAttributeChange makes the last option for an extended attribute the one that counts.
func dropAttributeChange(changes *protocol.AttributeChanges, name string) {
	changes.SetExtendedAttributes = slices.DeleteFunc(changes.SetExtendedAttributes,
		func(attribute *protocol.ExtendedAttribute) bool { return attribute.Name == name })
	changes.RemoveExtendedAttributes = slices.DeleteFunc(changes.RemoveExtendedAttributes,
		func(removed string) bool { return removed == name })
}

type attributeEdit func(*protocol.AttributeChanges)

// operationOptions is an operation's path with the combined effect of its options.
type operationOptions struct {
	path            string
	kinds           optionKind
	expectedVersion Version
	force           bool
	allowsGrowth    bool
	isClone         bool
	sourceVersion   Version
	attributeEdits  []attributeEdit
}

func parseOperationOptions(
	method, path string, accepted optionKind, options []OperationOption,
) (operationOptions, error) {
	path, err := limits.CleanEntryPath(path)
	if err != nil {
		return operationOptions{}, err
	}
	parsed := operationOptions{path: path}
	for _, option := range options {
		if option.kind&^accepted != 0 {
			return parsed, errcode.InvalidArgument.Errorf("%s %q: option %s does not apply", method, path, option.name)
		}
		if option.kind == kindPrecondition && parsed.has(kindPrecondition) {
			return parsed, errcode.InvalidArgument.Errorf("%s %q: give only one of IfVersion, IfAbsent and Force", method, path)
		}
		parsed.kinds |= option.kind
		if option.apply != nil {
			option.apply(&parsed)
		}
	}
	hasOtherPrecondition := parsed.has(kindPrecondition) && parsed.expectedVersion == 0
	if parsed.has(kindMerge) && (parsed.has(kindRebase|kindAttribute) || hasOtherPrecondition) {
		return parsed, errcode.InvalidArgument.Errorf("%s %q: Merge combines only with IfVersion and KeepOpen", method, path)
	}
	return parsed, nil
}

func (o *operationOptions) has(kinds optionKind) bool { return o.kinds&kinds != 0 }

func (o *operationOptions) requiresAbsence() bool { return o.expectedVersion == 0 && !o.force }

// encode returns an operation without a kind. Its attributes are those of inherited, which may be nil, with the options
// applied on top.
func (o *operationOptions) encode(inherited *protocol.FileInfo) *protocol.Operation {
	attributes := &protocol.AttributeChanges{}
	if inherited != nil {
		attributes.Mode = new(inherited.Mode)
		attributes.SetExtendedAttributes = slices.Clone(inherited.ExtendedAttributes)
	}
	for _, edit := range o.attributeEdits {
		edit(attributes)
	}
	return &protocol.Operation{
		Path:         o.path,
		Precondition: &protocol.Precondition{Version: uint64(o.expectedVersion), Force: o.force},
		Attributes:   attributes,
	}
}
