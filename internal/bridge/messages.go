package bridge

import (
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"net"
	"time"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/filemode"
)

// protocolVersion must equal PROTOCOL_VERSION in python/cowstore/_bridge.py.
const protocolVersion = 2

// handle identifies an open object. The parent chooses it, so it can release an object whose response it never read.
type handle uint64

// hello is the first message on the control socket.
type hello struct {
	ProtocolVersion int            `json:"protocol_version"`
	ConfigPath      string         `json:"config_path"`
	Timeout         *time.Duration `json:"timeout_ns"`
	CacheSize       int64          `json:"cache_size"`
}

// controlMessage releases an object, or adds the channel whose descriptors it carries. It has no response.
type controlMessage struct {
	Release    handle `json:"release"`
	BufferSize int    `json:"buffer_size"`
}

// request calls Method on the object at Handle, or on the client if Handle is 0.
type request struct {
	Method      string                 `json:"method"`
	Handle      handle                 `json:"handle"`
	NewHandle   handle                 `json:"new_handle"`
	Path        string                 `json:"path"`
	Source      string                 `json:"source"`
	Version     cowstore.Version       `json:"version"`
	Transaction cowstore.TransactionID `json:"transaction"`
	Offset      int64                  `json:"offset"`
	Size        int64                  `json:"size"`

	IfVersion      cowstore.Version `json:"if_version"`
	Force          bool             `json:"force"`
	Merge          bool             `json:"merge"`
	Recursive      bool             `json:"recursive"`
	FollowLast     bool             `json:"follow_last"`
	Permissions    *uint32          `json:"permissions"`
	ModifiedTimeNs *int64           `json:"modified_time_ns"`
	cowstore.Ownership
	// ExtendedAttributes has a nil value for each name to remove.
	ExtendedAttributes map[string][]byte `json:"extended_attributes"`

	LockMode cowstore.LockMode `json:"lock_mode"`
	Blocking bool              `json:"blocking"`
	Locks    []handle          `json:"locks"`

	After   cowstore.Cursor `json:"after"`
	Until   cowstore.Cursor `json:"until"`
	SinceUs *int64          `json:"since_us"`
	Follow  bool            `json:"follow"`

	Name      string        `json:"name"`
	Duration  time.Duration `json:"duration_ns"`
	KeepCount int           `json:"keep"`
	AtNs      *int64        `json:"at_ns"`
	View      handle        `json:"view"`

	socket net.Conn
	// buffer is the channel's shared memory. The parent does not touch it until it has the response.
	buffer []byte
}

func (r *request) listOptions() []cowstore.OperationOption {
	options := []cowstore.OperationOption{cowstore.IfVersion(r.IfVersion)}
	if r.Version != 0 {
		options = append(options, cowstore.SourceVersion(r.Version))
	}
	if r.Force {
		options = append(options, cowstore.Force())
	}
	if r.Merge {
		options = append(options, cowstore.Merge())
	}
	if r.Recursive {
		options = append(options, cowstore.Recursive())
	}
	if r.Permissions != nil {
		options = append(options, cowstore.WithMode(filemode.Decode(*r.Permissions)))
	}
	options = append(options, cowstore.WithOwnership(r.Ownership))
	if r.ModifiedTimeNs != nil {
		options = append(options, cowstore.WithModifiedTime(time.Unix(0, *r.ModifiedTimeNs)))
	}
	for name, value := range r.ExtendedAttributes {
		if value == nil {
			options = append(options, cowstore.WithoutExtendedAttribute(name))
		} else {
			options = append(options, cowstore.WithExtendedAttribute(name, value))
		}
	}
	return options
}

type response struct {
	Result any      `json:"result"`
	Error  *failure `json:"error,omitempty"`
}

type failure struct {
	Code          errcode.Code           `json:"code"`
	Message       string                 `json:"message"`
	Path          string                 `json:"path"`
	AlreadyExists bool                   `json:"already_exists"`
	Current       *fileInfo              `json:"current"`
	Transaction   cowstore.TransactionID `json:"transaction"`
}

type fileInfo struct {
	Path           string            `json:"path"`
	Type           cowstore.FileType `json:"type"`
	Version        cowstore.Version  `json:"version"`
	Size           int64             `json:"size"`
	Permissions    uint32            `json:"permissions"`
	ModifiedTimeNs int64             `json:"modified_time_ns"`
	Owner          string            `json:"owner"`
	Author         string            `json:"author"`
	SymlinkTarget  string            `json:"symlink_target"`
	BlockSize      int               `json:"block_size"`
	ChangedTimeNs  int64             `json:"changed_time_ns"`
	CommitTimeNs   int64             `json:"commit_time_ns"`
	IsDeleted      bool              `json:"is_deleted"`
	cowstore.Ownership
}

func encodeFileInfo(info cowstore.FileInfo) *fileInfo {
	return &fileInfo{
		Path: info.Path, Type: info.Type, Version: info.Version, Size: info.Size,
		Permissions: filemode.Encode(info.Mode), ModifiedTimeNs: info.ModifiedTime.UnixNano(),
		Owner: info.Owner, Author: info.Author, SymlinkTarget: info.SymlinkTarget, BlockSize: info.BlockSize,
		ChangedTimeNs: info.ChangedTime.UnixNano(), CommitTimeNs: info.CommitTime.UnixNano(), IsDeleted: info.IsDeleted,
		Ownership: info.Ownership,
	}
}

func sendResponse(socket io.Writer, result any, err error) error {
	if err == nil {
		return json.NewEncoder(socket).Encode(response{Result: result})
	}
	encoded := &failure{Code: errcode.Classify(err), Message: err.Error(), AlreadyExists: errors.Is(err, fs.ErrExist)}
	if kept, ok := errors.AsType[*cowstore.KeptUploadError](err); ok {
		encoded.Path = kept.RecoveryPath
	}
	if unknown, ok := errors.AsType[*cowstore.OutcomeUnknownError](err); ok {
		encoded.Transaction = unknown.Transaction
	}
	if conflict, ok := errors.AsType[*cowstore.ConflictError](err); ok {
		encoded.Path = conflict.Path
		if conflict.Current != nil {
			encoded.Current = encodeFileInfo(*conflict.Current)
		}
	}
	return json.NewEncoder(socket).Encode(response{Error: encoded})
}
