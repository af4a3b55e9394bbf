package inspect

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"math"
	"os"

	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	// maxGroupedRootCount roots take about 32 MiB.
	maxGroupedRootCount = 1 << 16
	bucketBits          = 4
)

// familyRoots has the roots of each family by their pointer, so that unmodified clones take no memory.
type familyRoots map[uint64]map[string]*protocol.Root

// familyGroups groups roots by family. Beyond maxRootCount, it divides the families among unlinked temporary files.
type familyGroups struct {
	maxRootCount int
	// depth is the number of divisions that the roots have passed.
	depth int

	families  familyRoots
	rootCount int
	buckets   []rootBucket
	err       error
}

type rootBucket struct {
	file   *os.File
	writer *bufio.Writer
}

// addRoot leaves its error to forEachBatch.
func (g *familyGroups) addRoot(root *protocol.Root) {
	if g.err != nil {
		return
	}
	if g.buckets != nil {
		// The product is distinct for each family, so some depth separates any two.
		const oddMultiplier = 0x9e3779b97f4a7c15
		index := (root.Family * oddMultiplier) << (g.depth * bucketBits) >> (64 - bucketBits)
		_, g.err = protodelim.MarshalTo(g.buckets[index].writer, root)
		return
	}
	if g.families == nil {
		g.families = familyRoots{}
	}
	if g.families[root.Family] == nil {
		g.families[root.Family] = map[string]*protocol.Root{}
	}
	g.families[root.Family][string(root.Pointer)] = root
	if g.rootCount++; g.rootCount > g.maxRootCount && len(g.families) > 1 {
		g.spillRoots()
	}
}

func (g *familyGroups) spillRoots() {
	for g.err == nil && len(g.buckets) < 1<<bucketBits {
		var file *os.File
		if file, g.err = os.CreateTemp("", "cowstore-roots-"); g.err == nil {
			g.buckets, g.err = append(g.buckets, rootBucket{file, bufio.NewWriter(file)}), os.Remove(file.Name())
		}
	}
	for _, roots := range g.families {
		for _, root := range roots {
			g.addRoot(root)
		}
	}
	g.families = nil
}

// forEachBatch passes each family, with all of its roots, to one call of measure.
func (g *familyGroups) forEachBatch(measure func(familyRoots) error) error {
	if g.err != nil {
		return fmt.Errorf("keep the list of files in the temporary directory: %w", g.err)
	}
	for _, bucket := range g.buckets {
		part := familyGroups{maxRootCount: g.maxRootCount, depth: g.depth + 1, err: bucket.writer.Flush()}
		part.addFile(bucket.file)
		err := part.forEachBatch(measure)
		if part.closeFiles(); err != nil {
			return err
		}
	}
	return measure(g.families)
}

func (g *familyGroups) addFile(file *os.File) {
	for reader := bufio.NewReader(io.NewSectionReader(file, 0, math.MaxInt64)); g.err == nil; {
		root := &protocol.Root{}
		err := protodelim.UnmarshalFrom(reader, root)
		if errors.Is(err, io.EOF) {
			return
		}
		g.err = err
		g.addRoot(root)
	}
}

func (g *familyGroups) closeFiles() {
	for _, bucket := range g.buckets {
		bucket.file.Close()
	}
}
