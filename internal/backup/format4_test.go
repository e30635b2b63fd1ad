package backup

import "testing"

// format4Archive is a backup of the cluster in internal/node/testdata/format4.zip. Never regenerate it.
const format4Archive = "testdata/format4.zip"

func TestFormat4(t *testing.T) {
	runCases(t, map[string]func(fixture){"restore": func(f fixture) { f.checkArchiveOfFixtureCluster(format4Archive) }})
}
