// Command cowstore is the client, the servers and the administration tool of a cowstore cluster.
package main

import (
	"os"

	"github.com/timbrel-animation/cowstore/internal/cli"
)

func main() {
	os.Exit(cli.Run(os.Args[1:]))
}
