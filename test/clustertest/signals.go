package clustertest

import (
	"os"
	"os/signal"
	"syscall"
)

// A child process inherits an ignored signal, as under nohup, but gets the default action for one that has a handler.
func init() {
	for _, inherited := range []os.Signal{syscall.SIGHUP, syscall.SIGINT} {
		if signal.Ignored(inherited) {
			signal.Notify(make(chan os.Signal, 1), inherited)
		}
	}
}
