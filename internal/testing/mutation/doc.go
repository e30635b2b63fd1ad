// Package mutation shows that the tests can fail. It removes one safeguard at a
// time from a copy of the source, through "go test -overlay", and requires that
// the test named for that safeguard fails. It has no product code.
//
//	go test ./internal/testing/mutation -v -mutate
package mutation
