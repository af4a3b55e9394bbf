// Package buffer pools the large byte slices of the data path.
package buffer

import (
	"math/bits"
	"sync"
)

const (
	minimumCapacity = 4 << 10
	// Each power of two is divided into 1<<stepBits size classes, so at most a fifth of a buffer is unused.
	stepBits         = 2
	maxSmallCapacity = 256 << 10
)

var (
	smallPools [bits.UintSize << stepBits]sync.Pool
	largePools [bits.UintSize << stepBits]sharedPool
)

type pool interface {
	Get() any
	Put(item any)
}

// Buffer is a pooled slice with one owner, who releases it at most once. A Buffer that is dropped is garbage collected.
type Buffer struct {
	// Bytes may be resliced by the owner.
	Bytes []byte
	whole []byte
}

// Get returns a Buffer of the given length with arbitrary content.
func Get(length int) *Buffer {
	source, capacity := findPool(length)
	pooled, ok := source.Get().(*Buffer)
	if !ok {
		pooled = &Buffer{whole: make([]byte, capacity)}
	}
	pooled.Bytes = pooled.whole[:length]
	return pooled
}

// Wrap returns a Buffer that shares content and is never pooled.
func Wrap(content []byte) *Buffer { return &Buffer{Bytes: content} }

// Release returns the memory to the pool. It accepts a nil Buffer.
func (b *Buffer) Release() {
	if b == nil || b.whole == nil {
		return
	}
	if b.Bytes == nil {
		panic("buffer released twice")
	}
	b.Bytes = nil
	source, _ := findPool(len(b.whole))
	source.Put(b)
}

func findPool(length int) (_ pool, capacity int) {
	last := max(length, minimumCapacity) - 1
	shift := bits.Len(uint(last)) - 1 - stepBits
	step := last >> shift
	class, capacity := shift<<stepBits+step, (step+1)<<shift
	if capacity <= maxSmallCapacity {
		return &smallPools[class], capacity
	}
	return &largePools[class], capacity
}
