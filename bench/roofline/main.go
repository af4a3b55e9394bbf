// Command roofline measures the least that `cowstore bench read` can cost over TCP on this machine. Six server
// processes send ranges of a cached file, and the workers check the CRC and the content. There is no index, tree,
// multiplexing, timeout or failover.
package main

import (
	"bufio"
	"context"
	"encoding/binary"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"log"
	"net"
	"os"
	"os/exec"
	"time"

	"github.com/timbrel-animation/cowstore/internal/cli/bench/load"
	"github.com/timbrel-animation/cowstore/internal/cli/synthetic"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/network/transport"
)

const (
	serverCount = 6
	fileSize    = 1 << 30
)

var (
	blockSize   = flag.Int64("block-size", 64<<10, "bytes of each read")
	concurrency = flag.Int("concurrency", 64, "number of workers")
	duration    = flag.Duration("duration", 5*time.Second, "length of the run")
	servedPath  = flag.String("serve", "", "run as one of the servers, for this file")

	content = synthetic.Content{{Length: fileSize}}
)

func main() {
	flag.Parse()
	run := measureReads
	if *servedPath != "" {
		run = serveFile
	}
	if err := run(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func serveFile(ctx context.Context) error {
	listener, err := transport.Listen(ctx, "127.0.0.1:0")
	if err != nil {
		return err
	}
	fmt.Println(listener.Addr())
	for {
		connection, err := listener.Accept()
		if err != nil {
			return err
		}
		go serveConnection(connection)
	}
}

func serveConnection(connection net.Conn) {
	defer connection.Close()
	file, err := os.Open(*servedPath)
	for err == nil {
		err = serveBlock(connection, file)
	}
}

func serveBlock(connection net.Conn, file *os.File) error {
	var offset int64
	if err := binary.Read(connection, binary.LittleEndian, &offset); err != nil {
		return err
	}
	if _, err := file.Seek(offset, io.SeekStart); err != nil {
		return err
	}
	// This is sendfile.
	_, err := io.CopyN(connection, file, *blockSize)
	return err
}

func measureReads(ctx context.Context) error {
	ctx, stopServers := context.WithCancel(ctx)
	defer stopServers()
	file, err := os.CreateTemp("", "roofline")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	if _, err := bufio.NewReaderSize(content.NewReader(), 4<<20).WriteTo(struct{ io.Writer }{file}); err != nil {
		return err
	}
	workers := make([]reader, *concurrency)
	for index := range workers {
		workers[index].data = make([]byte, *blockSize)
	}
	for range serverCount {
		server := exec.CommandContext(ctx, os.Args[0], append(os.Args[1:], "-serve", file.Name())...)
		if err := connectReaders(ctx, server, workers); err != nil {
			return err
		}
		defer func() { _ = server.Process.Kill() }()
	}
	read := func(_ context.Context, worker *load.Worker) (int64, error) {
		return *blockSize, workers[worker.Index].readBlock(worker.Random.Int64N(fileSize / *blockSize))
	}
	report := load.Run(ctx, load.Workload{Read: read}, load.Options{Duration: *duration, Concurrency: *concurrency})
	return json.NewEncoder(os.Stdout).Encode(report)
}

// connectReaders starts server and gives each reader a connection to it.
func connectReaders(ctx context.Context, server *exec.Cmd, readers []reader) error {
	output, err := server.StdoutPipe()
	if err != nil {
		return err
	}
	if err := server.Start(); err != nil {
		return err
	}
	var address string
	if _, err := fmt.Fscanln(output, &address); err != nil {
		return err
	}
	for index := range readers {
		connection, err := transport.DialSocket(ctx, "tcp", address)
		if err != nil {
			return err
		}
		readers[index].connections = append(readers[index].connections, connection)
	}
	return nil
}

type reader struct {
	connections []net.Conn
	data        []byte
}

func (r reader) readBlock(index int64) error {
	connection := r.connections[index%serverCount]
	offset := index * *blockSize
	if err := binary.Write(connection, binary.LittleEndian, offset); err != nil {
		return err
	}
	if _, err := io.ReadFull(connection, r.data); err != nil {
		return err
	}
	_ = block.ExtendCRC(0, r.data)
	return content.Verify(r.data, offset)
}
