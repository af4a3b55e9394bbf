package cli

import (
	"io"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestInputFailsAfterASignalThatHasNotEndedTheContext(t *testing.T) {
	app := &application{stdin: strings.NewReader(""), signals: make(chan os.Signal, 1)}
	signal.Notify(app.signals, interruptSignals...)
	defer signal.Stop(app.signals)
	_, err := io.ReadAll(app.openInput(t.Context(), streamArgument))
	require.NoError(t, err)

	app.signals <- syscall.SIGINT
	_, err = io.ReadAll(app.openInput(t.Context(), streamArgument))
	require.ErrorIs(t, err, errInputInterrupted)
}
