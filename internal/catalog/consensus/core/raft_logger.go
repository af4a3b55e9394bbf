package core

import (
	"fmt"
	"log/slog"

	"go.etcd.io/raft/v3"
)

// raftLogger logs the library's warnings and errors at their own levels, and its other messages at the debug level.
type raftLogger struct {
	*raft.DefaultLogger
	logger *slog.Logger
}

func newRaftLogger(logger *slog.Logger) raftLogger {
	return raftLogger{&raft.DefaultLogger{Logger: slog.NewLogLogger(logger.Handler(), slog.LevelDebug)}, logger}
}

func (l raftLogger) Warning(values ...any) { l.logger.Warn("raft", "message", fmt.Sprint(values...)) }

func (l raftLogger) Warningf(format string, values ...any) { l.Warning(fmt.Sprintf(format, values...)) }

func (l raftLogger) Error(values ...any) { l.logger.Error("raft", "message", fmt.Sprint(values...)) }

func (l raftLogger) Errorf(format string, values ...any) { l.Error(fmt.Sprintf(format, values...)) }
