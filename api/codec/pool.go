package codec

import (
	"math/bits"
	"sync"

	"google.golang.org/grpc/mem"
)

const (
	maxPooledExponent = 23
	// classesPerDoubling bounds the unused capacity of a buffer to a quarter of its length.
	classesPerDoubling = 4
)

var classPools [maxPooledExponent * classesPerDoubling]sync.Pool

// Pool implements mem.BufferPool. Unlike gRPC's default pool it does not zero
// buffers, and a message slightly above a power of two does not occupy the next one.
type Pool struct{}

// getSizeClass returns the index and capacity of the smallest class that holds
// sizeBytes, or the index -1 if buffers of that size are not pooled.
func getSizeClass(sizeBytes int) (index, capacityBytes int) {
	if mem.IsBelowBufferPoolingThreshold(sizeBytes) || sizeBytes > 1<<maxPooledExponent {
		return -1, sizeBytes
	}
	exponent := bits.Len(uint(sizeBytes-1)) - 1
	stepBytes := 1 << exponent / classesPerDoubling
	step := (sizeBytes - 1 - 1<<exponent) / stepBytes
	return exponent*classesPerDoubling + step, 1<<exponent + (step+1)*stepBytes
}

// Get returns a buffer of the given length with undefined contents.
func (Pool) Get(length int) *[]byte {
	index, capacityBytes := getSizeClass(length)
	if index >= 0 {
		if buffer, ok := classPools[index].Get().(*[]byte); ok {
			*buffer = (*buffer)[:length]
			return buffer
		}
	}
	buffer := make([]byte, length, capacityBytes)
	return &buffer
}

// Put recycles a buffer that Get returned.
func (Pool) Put(buffer *[]byte) {
	if index, capacityBytes := getSizeClass(cap(*buffer)); index >= 0 && capacityBytes == cap(*buffer) {
		classPools[index].Put(buffer)
	}
}
