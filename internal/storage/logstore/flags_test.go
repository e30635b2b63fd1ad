package logstore

import (
	"flag"
	"testing"
)

var (
	imagesPerCrashPoint = flag.Int("crash-images", defaultImageCount, "scales the number of crash images at each I/O operation")
	modelSeedCount      = flag.Int("model-seeds", defaultSeedCount, "number of random histories to compare with the model")
)

// skipEnumerationInRaceBuild is for tests that copy and open the store thousands of times.
func skipEnumerationInRaceBuild(t *testing.T) {
	if isRaceBuild {
		t.Skip("the race detector needs minutes for these copies; the build without it runs this test")
	}
}
