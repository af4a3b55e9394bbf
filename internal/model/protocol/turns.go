package protocol

import "time"

// A WaitForTurnRequest without a path restarts the timeout of the turn that its transaction holds.
const (
	// TurnTimeout bounds how long a stalled writer delays the other writers of its file.
	TurnTimeout = 2 * time.Second
	// MaxTurnDuration bounds that for a writer that is working. It is below the default timeout of a request.
	MaxTurnDuration = 20 * time.Second
)
