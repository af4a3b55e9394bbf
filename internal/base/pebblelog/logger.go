// Package pebblelog routes Pebble's log output to log/slog.
package pebblelog

import (
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2"
)

// New returns a Pebble logger whose Fatalf panics.
func New(logger *slog.Logger) pebble.Logger { return adapter{logger} }

type adapter struct{ logger *slog.Logger }

func (a adapter) Infof(format string, arguments ...any) {
	a.logger.Debug("pebble", "message", fmt.Sprintf(format, arguments...))
}

func (a adapter) Errorf(format string, arguments ...any) {
	a.logger.Error("pebble", "message", fmt.Sprintf(format, arguments...))
}

func (a adapter) Fatalf(format string, arguments ...any) {
	panic(fmt.Errorf("pebble: "+format, arguments...))
}
