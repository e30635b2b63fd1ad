package logstore

import "flag"

var (
	imagesPerCrashPoint = flag.Int("crash-images", 3, "scales the number of crash images at each I/O operation")
	modelSeedCount      = flag.Int("model-seeds", 8, "number of random histories to compare with the model")
)
