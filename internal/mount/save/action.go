package save

// ActionKind tells the caller what to do. Unless its description names a result, Complete ignores that.
type ActionKind uint8

const (
	// Reply ends the event. Err is the result of its request.
	Reply ActionKind = iota

	// CreateDraft makes a draft with the committed content, or fails.
	CreateDraft
	// ResolveCommit learns the outcome of the draft's last commit, or fails.
	ResolveCommit
	// ApplyChange makes the request's change in the draft. syscall.EFBIG means that it has changed nothing.
	ApplyChange
	// AcceptChange checks the quota. Unless that fails, it gives the inode the draft's size and new times.
	AcceptChange
	// UpdateSize gives the inode the draft's size.
	UpdateSize

	// Commit stores the draft, under the name of the diversion if there is one, and then drops it. After a failure the
	// draft remains. It fails with ErrAbandoned if the file is abandoned and the commit IsCancelable.
	Commit
	// DetectConflict fails with the conflict that a Commit would meet, if that exists already.
	DetectConflict
	// Divert fills in Diversion with a name that has Label, and leaves the file's name to the committed version.
	Divert
	// Discard moves the draft, if there is one, to the local disk because of Err, and detaches the inode from its name.
	Discard

	// Reopen moves the diverted inode to the current version of its file, which is at Path, or fails.
	Reopen
	// RepeatTruncation and RepeatAppends are ApplyChange: one empties the draft, and one adds the Appends of Diversion.
	RepeatTruncation
	RepeatAppends
	// ReportAppendFailure logs Err, for which no system call waits.
	ReportAppendFailure

	// ScheduleAppendCommit calls FireAppendTimer later.
	ScheduleAppendCommit
	// ScheduleRetry opens a handle of the mount's own, and calls FireRetryTimer until NeedsRetry is false.
	ScheduleRetry
	// ReleaseContent drops the draft and the version, because the last handle is gone.
	ReleaseContent
)

// Label is the part of a diverted file's name that tells the cause.
type Label string

// The labels of another machine's earlier commit, and of any other cause.
const (
	LabelConflict Label = "conflict"
	LabelRecovery Label = "recovered"
)

// Action is the output of an event. Kind tells which of the other fields are set.
type Action struct {
	Kind      ActionKind
	Err       error
	Label     Label
	Diversion *Diversion
	Path      string
	// IsForAppenders marks a Reopen that has the timeout of a call on an open file.
	IsForAppenders bool

	// next is nil if the result of the action is that of the event.
	next func(result error) Action
}

// Complete reports the result of the action, and returns the next one.
func (a Action) Complete(result error) Action {
	if a.next == nil {
		return reply(result)
	}
	return a.next(result)
}

func reply(err error) Action { return Action{Kind: Reply, Err: err} }

// then continues with next once the actions that begin with a have a result.
func (a Action) then(next func(result error) Action) Action {
	if a.Kind == Reply {
		return next(a.Err)
	}
	first := a.next
	if a.next = next; first != nil {
		a.next = func(result error) Action { return first(result).then(next) }
	}
	return a
}

// onSuccess is then that passes an error on without calling next.
func (a Action) onSuccess(next func() Action) Action {
	return a.then(func(err error) Action {
		if err != nil {
			return reply(err)
		}
		return next()
	})
}

// replyWith replaces the result of the actions that begin with a.
func (a Action) replyWith(err error) Action {
	return a.then(func(error) Action { return reply(err) })
}
