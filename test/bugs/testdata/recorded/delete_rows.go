// Command delete_rows DIRECTORY SUFFIX deletes the rows whose keys end in SUFFIX from a stopped replica's state.
package main

import (
	"bytes"
	"log"
	"os"

	"github.com/cockroachdb/pebble/v2"
)

func checkError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func main() {
	database, err := pebble.Open(os.Args[1], &pebble.Options{ErrorIfNotExists: true})
	checkError(err)
	rows, err := database.NewIter(nil)
	checkError(err)
	for rows.First(); rows.Valid(); rows.Next() {
		if bytes.HasSuffix(rows.Key(), []byte(os.Args[2])) {
			checkError(database.Delete(rows.Key(), pebble.Sync))
		}
	}
	checkError(rows.Close())
	checkError(database.Flush())
	checkError(database.Close())
}
