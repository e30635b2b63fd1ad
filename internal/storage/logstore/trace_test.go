package logstore

import (
	"fmt"
	"path"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/milvale/sidelog/internal/storage/faultfs"
)

// formatTrace keeps the operations that the storage protocol orders: those on
// side files, and the syncs of Pebble's WAL.
func formatTrace(events []faultfs.Event) string {
	var text strings.Builder
	for _, event := range events {
		switch {
		case strings.HasPrefix(event.Path, sideDirectory) && event.Operation != faultfs.OperationSyncTo:
			fmt.Fprintln(&text, strings.ReplaceAll(event.String(), dataDirectory+"/", ""))
		case path.Ext(event.Path) == ".log" && event.Operation == faultfs.OperationSync:
			fmt.Fprintln(&text, "sync WAL")
		}
	}
	return text.String()
}

// Run with -rewrite to accept a changed order of operations.
func TestOrderOfOperations(t *testing.T) {
	n := newTestNode(t, vfs.NewMem(), 1)
	n.disableMaintenance = true
	defer n.close()
	n.fs.StartTrace()
	datadriven.RunTest(t, "testdata/trace", func(t *testing.T, data *datadriven.TestData) string {
		n.t = t
		n.runScript(data.Input)
		trace := formatTrace(n.fs.TakeTrace())
		if data.Cmd == "setup" {
			return ""
		}
		return trace
	})
	n.t = t
	n.requireConsistent()
}
