// Package prefetch loads linked structures into the CPU's cache ahead of their use.
//
// Code that follows pointers through one cold structure waits for one cache miss after
// the other. A Plan follows each pointer in a batch of structures before it follows the
// next, so the misses of the batch overlap. It only reads, and nothing depends on the
// values that it reads. Offsets and sizes come from reflection, so every read is in bounds.
package prefetch

import (
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"unsafe"
)

const (
	// BatchSize is the number of structures whose misses overlap.
	BatchSize = 32
	// maxStepCount bounds the addresses that Load keeps on its stack.
	maxStepCount   = 40
	cacheLineBytes = 64
)

// Plan lists the objects to load for each *T. It is immutable.
type Plan[T any] struct{ steps []step }

// step loads one object. The first step loads the root.
type step struct {
	// parent is the step whose object holds the pointer, slice or string at pointerOffset.
	parent        int
	pointerOffset uintptr
	// minLength is 0 for a pointer. A shorter slice or string is skipped.
	minLength int
	sizeBytes uintptr
}

// NewPlan returns a plan that loads a T and each object along the paths. A path consists of
// field names and slice indexes with dots between them, such as "parent.children.0.name".
// NewPlan panics if a path does not fit the types, so it belongs in a package variable.
func NewPlan[T any](paths ...string) *Plan[T] {
	p := &Plan[T]{steps: []step{{sizeBytes: reflect.TypeFor[T]().Size()}}}
	for _, path := range paths {
		p.addPath(path)
	}
	if len(p.steps) > maxStepCount {
		panic(fmt.Sprintf("prefetch plan has %d steps, over the limit of %d", len(p.steps), maxStepCount))
	}
	return p
}

func (p *Plan[T]) addPath(path string) {
	object, offset, valueType := 0, uintptr(0), reflect.TypeFor[T]()
	for name := range strings.SplitSeq(path, ".") {
		if index, err := strconv.ParseUint(name, 10, 8); err == nil && valueType.Kind() == reflect.Slice {
			valueType = valueType.Elem()
			object = p.addStep(step{object, offset, int(index) + 1, uintptr(index+1) * valueType.Size()})
			offset = uintptr(index) * valueType.Size()
		} else if field, ok := valueType.FieldByName(name); ok && len(field.Index) == 1 {
			offset, valueType = offset+field.Offset, field.Type
		} else {
			panic(fmt.Sprintf("prefetch path %q: type %s has no field %q", path, valueType, name))
		}
		switch valueType.Kind() {
		case reflect.Pointer:
			valueType = valueType.Elem()
			object, offset = p.addStep(step{object, offset, 0, valueType.Size()}), 0
		case reflect.String:
			p.addStep(step{object, offset, 1, 1})
		case reflect.Map:
			p.addStep(step{object, offset, 0, 1}) // A map is a pointer to a header of unknown size.
		}
	}
}

// addStep returns the index of the step, which paths with a common prefix share.
func (p *Plan[T]) addStep(added step) int {
	if index := slices.Index(p.steps[1:], added); index >= 0 {
		return index + 1
	}
	p.steps = append(p.steps, added)
	return len(p.steps) - 1
}

// Load reads the planned objects of the first BatchSize roots. No other goroutine may be writing
// those objects. The result is meaningless: it keeps the compiler from removing the reads.
//
//go:noinline
func (p *Plan[T]) Load(roots []*T) (checksum byte) {
	var objects [maxStepCount][BatchSize]unsafe.Pointer
	var objectCounts [maxStepCount]int
	for _, root := range roots[:min(len(roots), BatchSize)] {
		if root != nil {
			objects[0][objectCounts[0]] = unsafe.Pointer(root)
			objectCounts[0]++
		}
	}
	for index, step := range p.steps {
		if index > 0 {
			objectCounts[index] = step.findObjects(objects[step.parent][:objectCounts[step.parent]], &objects[index])
		}
		checksum += readObjects(objects[index][:objectCounts[index]], step.sizeBytes)
	}
	return checksum
}

// header is the start of a slice or a string.
type header struct {
	data   unsafe.Pointer
	length int
}

func (s *step) findObjects(parents []unsafe.Pointer, objects *[BatchSize]unsafe.Pointer) (count int) {
	for _, parent := range parents {
		field := unsafe.Add(parent, s.pointerOffset)
		if object := *(*unsafe.Pointer)(field); object != nil && (s.minLength == 0 || (*header)(field).length >= s.minLength) {
			objects[count] = object
			count++
		}
	}
	return count
}

// readObjects reads one byte of each cache line. An object need not start at a line.
func readObjects(objects []unsafe.Pointer, sizeBytes uintptr) (checksum byte) {
	if sizeBytes == 0 {
		return 0
	}
	for _, object := range objects {
		for offset := uintptr(0); offset < sizeBytes; offset += cacheLineBytes {
			checksum += *(*byte)(unsafe.Add(object, offset))
		}
		checksum += *(*byte)(unsafe.Add(object, sizeBytes-1))
	}
	return checksum
}
