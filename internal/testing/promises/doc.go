// Package promises checks docs/guarantees.md from the outside. Its tests record
// what HTTP clients, Go clients and commands send and receive while real nodes
// fail, and compare that history, and the files on disk, with each promise.
package promises
