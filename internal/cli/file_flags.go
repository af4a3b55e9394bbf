package cli

import (
	"errors"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/timbrel-animation/cowstore"
)

// versionFlag is a version number. It refuses 0, which the library reads as "any version": a script that passes an
// unset number must not lose its precondition.
type versionFlag cowstore.Version

func (f *versionFlag) Type() string { return "VERSION" }

func (f *versionFlag) String() string { return strconv.FormatUint(uint64(*f), 10) }

func (f *versionFlag) Set(text string) error {
	version, err := strconv.ParseUint(text, 10, 64)
	if err != nil || version == 0 {
		return errors.New("a version is a positive integer, as printed by `cowstore stat`")
	}
	*f = versionFlag(version)
	return nil
}

// preconditionFlags say in which state a command accepts its destination.
type preconditionFlags struct {
	ifVersion cowstore.Version
	force     bool
}

func (f *preconditionFlags) register(command *cobra.Command) {
	command.Flags().Var((*versionFlag)(&f.ifVersion), "if-version",
		"replace the destination only if it is at this version")
	command.Flags().BoolVarP(&f.force, "force", "f", false, "replace the destination at any version")
	command.MarkFlagsMutuallyExclusive("if-version", "force")
}

func (f preconditionFlags) buildOption() cowstore.OperationOption {
	switch {
	case f.force:
		return cowstore.Force()
	case f.ifVersion != 0:
		return cowstore.IfVersion(f.ifVersion)
	}
	return cowstore.IfAbsent()
}

func registerRecursiveFlag(command *cobra.Command, recursive *bool, usage string) {
	command.Flags().BoolVarP(recursive, "recursive", "r", false, usage)
}

// appendRecursive returns options, with cowstore.Recursive if recursive is set.
func appendRecursive(recursive bool, options ...cowstore.OperationOption) []cowstore.OperationOption {
	if recursive {
		return append(options, cowstore.Recursive())
	}
	return options
}
