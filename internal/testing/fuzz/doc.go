// Package fuzz holds the fuzz targets and property tests that send generated
// requests to every gRPC method and HTTP route of a cluster in the test process (I14).
package fuzz
