package main

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// runtimeEdit replaces original, which must occur exactly once in a file of the standard library.
type runtimeEdit struct{ path, original, replacement string }

// runtimeEdits remove what makes two runs differ on one processor without a garbage collector.
var runtimeEdits = []runtimeEdit{
	// The hash keys of maps, and the address of the heap.
	{"runtime/rand.go", "globalRand.state.Init(*seed)", "globalRand.state.Init([32]byte{})"},
	// math/rand and the order of map iteration. The unedited state belongs to the thread.
	{"runtime/rand.go", "func rand() uint64 {", "func rand() uint64 { if getg().bubble != nil { return drawInBubble() }"},
	{"runtime/rand.go", "var readRandomFailed bool", `var readRandomFailed bool
var bubbleRandomState uint64
//go:nosplit
func drawInBubble() uint64 {
	bubbleRandomState += 0xa0761d6478bd642f
	high, low := math.Mul64(bubbleRandomState, bubbleRandomState^0xe7037ed1a0b428db)
	return high ^ low
}`},
	// The choice among ready channels, and the order of simultaneous timers.
	{"runtime/select.go", "cheaprandn(uint32(norder + 1))", "randn(uint32(norder + 1))"},
	{"runtime/time.go", "t.rand = cheaprand()", "t.rand = uint32(drawInBubble())"},
	// Preemption and a mutex's starvation mode, which both depend on real time.
	{"runtime/proc.go", "func retake(now int64) uint32 {", "func retake(now int64) uint32 { if now != 0 { return 0 }"},
	{"runtime/sema.go", "func internal_sync_nanotime() int64 {\n\treturn nanotime()", "func internal_sync_nanotime() int64 {\n\treturn 1"},
	// The order in which a context cancels its children, which depends on their addresses.
	{"context/context.go", "import (", `import ("cmp"; "maps"; "slices"`},
	{"context/context.go", "children map[canceler]struct{}", "childCount int; children map[canceler]int"},
	{"context/context.go", "make(map[canceler]struct{})", "make(map[canceler]int)"},
	{"context/context.go", "p.children[child] = struct{}{}", "p.childCount++; p.children[child] = p.childCount"},
	{
		"context/context.go", "for child := range c.children {",
		"for _, child := range slices.SortedFunc(maps.Keys(c.children), func(a, b canceler) int { return cmp.Compare(c.children[a], c.children[b]) }) {",
	},
}

// writeOverlay writes edited copies to directory, and returns the file for go's -overlay flag.
func writeOverlay(directory string) (string, error) {
	output, err := exec.Command("go", "env", "GOROOT").Output()
	if err != nil {
		return "", fmt.Errorf("find GOROOT: %w", err)
	}
	replacements := map[string]string{}
	for _, edit := range runtimeEdits {
		originalPath, editedPath := filepath.Join(strings.TrimSpace(string(output)), "src", edit.path), filepath.Join(directory, filepath.Base(edit.path))
		sourcePath := originalPath
		if replacements[originalPath] != "" {
			sourcePath = editedPath
		}
		source, err := os.ReadFile(sourcePath)
		if err != nil {
			return "", err
		}
		if count := strings.Count(string(source), edit.original); count != 1 {
			return "", fmt.Errorf("%s has %d occurrences of %q, expected 1", originalPath, count, edit.original)
		}
		if err := os.WriteFile(editedPath, []byte(strings.Replace(string(source), edit.original, edit.replacement, 1)), 0o600); err != nil {
			return "", err
		}
		replacements[originalPath] = editedPath
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	if err != nil {
		return "", err
	}
	overlayPath := filepath.Join(directory, "overlay.json")
	return overlayPath, os.WriteFile(overlayPath, overlay, 0o600)
}
