package feature

import (
	"cmp"
	"context"
	"strings"

	"github.com/timbrel-animation/cowstore/internal/base/release"
)

// firstRelease is the only release that does not advertise itself.
const firstRelease = "v0.1.0"

// Program describes the binary that a node or a client runs.
type Program struct {
	Release        string
	SupportedLevel Level
}

var localProgram = Program{Release: release.GetVersion(), SupportedLevel: SupportedLevel}

// GetLocalProgram describes this process.
func GetLocalProgram() Program { return localProgram }

// DecodeProgram converts the fields that a peer advertises. Absent fields describe v0.1.0.
func DecodeProgram(releaseName string, encodedLevel uint32) Program {
	return Program{Release: cmp.Or(releaseName, firstRelease), SupportedLevel: Decode(encodedLevel)}
}

// IsObsolete reports whether p precedes v0.3.0, and so may call methods that are no longer served. The level does not
// tell, because v0.2.0 and v0.3.0 have the same.
func (p Program) IsObsolete() bool {
	return strings.HasPrefix(p.Release, "v0.1.") || strings.HasPrefix(p.Release, "v0.2.")
}

// Caller is the process that sent a request.
type Caller struct {
	Program
	// Host is the remote IP address of its connection.
	Host string
}

type callerKey struct{}

// WithCaller attaches caller to the context of a request.
func WithCaller(ctx context.Context, caller Caller) context.Context {
	return context.WithValue(ctx, callerKey{}, caller)
}

// GetCaller returns the value that WithCaller attached. Without one, the request is from this process.
func GetCaller(ctx context.Context) Caller {
	if caller, ok := ctx.Value(callerKey{}).(Caller); ok {
		return caller
	}
	return Caller{Program: localProgram}
}
