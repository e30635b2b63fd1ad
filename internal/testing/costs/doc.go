// Package costs holds benchmarks that time each operation through gRPC, HTTP
// and the CLI, against three real processes in $TMPDIR:
//
//	go test ./internal/testing/costs -bench . -timeout 1h
//
// Each fixture exists at two scales, ten times apart, so that ns/item shows
// whether a cost grows faster than the work. ns/op is a median.
package costs
