// Command benchmark runs the workloads of compare.py with the Go library, and prints their durations as JSON.
package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"log"
	"os"
	"time"

	"github.com/timbrel-animation/cowstore"
)

type workload struct {
	client    *cowstore.Client
	directory string
	fileCount int
	callCount int
	buffer    []byte
}

func main() {
	var w workload
	flag.StringVar(&w.directory, "directory", "", "directory in the cluster")
	flag.IntVar(&w.fileCount, "file-count", 1, "number of files")
	flag.IntVar(&w.callCount, "call-count", 1, "number of writes and reads of each file")
	callSize := flag.Int("call-size", 1<<20, "bytes in each write and read")
	flag.Parse()
	w.buffer = make([]byte, *callSize)
	rand.Read(w.buffer)
	if err := w.measureOperations(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func (w *workload) measureOperations(ctx context.Context) error {
	config, err := cowstore.LoadConfig("")
	if err != nil {
		return err
	}
	if w.client, err = cowstore.Dial(ctx, config); err != nil {
		return err
	}
	defer w.client.Close()
	var seconds []float64
	for _, operation := range []func(context.Context, string) error{w.writeFile, w.readFile, w.statFile} {
		start := time.Now()
		for index := range w.fileCount {
			if err := operation(ctx, fmt.Sprintf("%s/%d", w.directory, index)); err != nil {
				return err
			}
		}
		seconds = append(seconds, time.Since(start).Seconds())
	}
	return json.NewEncoder(os.Stdout).Encode(seconds)
}

func (w *workload) writeFile(ctx context.Context, path string) error {
	_, err := w.client.Update(ctx, func(transaction *cowstore.Transaction) error {
		file, err := transaction.Replace(ctx, path)
		for index := 0; index < w.callCount && err == nil; index++ {
			_, err = file.Write(w.buffer)
		}
		return err
	})
	return err
}

func (w *workload) readFile(ctx context.Context, path string) error {
	reader, err := w.client.Open(ctx, path)
	if err != nil {
		return err
	}
	defer reader.Close()
	content := make([]byte, len(w.buffer))
	for range w.callCount {
		if _, err := io.ReadFull(reader, content); err != nil {
			return err
		}
	}
	if !bytes.Equal(content, w.buffer) {
		return fmt.Errorf("the last read of %q returned incorrect data", path)
	}
	return nil
}

func (w *workload) statFile(ctx context.Context, path string) error {
	_, err := w.client.Stat(ctx, path)
	return err
}
