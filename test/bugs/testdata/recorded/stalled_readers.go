// Connects 96 clients to the block servers and prints a line. After a line on stdin, each reads part of every block
// of /large: a whole block would need no response memory. With an argument, one client makes one such read.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/timbrel-animation/cowstore"
)

const blockSize, readSize, fileSize = 16 << 20, 6 << 20, 64 << 20

func requireValue[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	ctx, config := context.Background(), requireValue(cowstore.LoadConfig(os.Getenv("COWSTORE_CONFIG")))
	var readers []*cowstore.Reader
	content := make([]byte, readSize) // Nothing uses the bytes, so the readers share it.
	for range 96 {
		reader := requireValue(requireValue(cowstore.Dial(ctx, config, cowstore.WithCacheSize(0))).Open(ctx, "/large"))
		if len(os.Args) > 1 {
			requireValue(reader.ReadAt(content, blockSize/8))
			return
		}
		for _, index := range []int64{9, 2, 7, 1, 11, 4, 8} { // An irregular order starts no read-ahead.
			requireValue(reader.ReadAt(content[:1], index*fileSize/12+1))
		}
		readers = append(readers, reader)
	}
	fmt.Println("connected")
	requireValue(fmt.Scanln())
	for _, reader := range readers {
		for offset := blockSize / 8; offset < fileSize; offset += blockSize {
			go reader.ReadAt(content, int64(offset))
		}
	}
	time.Sleep(time.Minute)
}
