// Package mutation shows that the tests can fail. It removes one safeguard at a
// time from a copy of the source, through "go test -overlay", and requires that
// the tests named for that safeguard fail. It has no product code.
//
//	go test ./internal/testing/mutation -v -mutate
package mutation
