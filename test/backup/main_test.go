// Package backup tests backups, pruning and restores, also after recoveries and rollbacks, on real processes.
package backup

import (
	"testing"

	"github.com/milvale/sidelog/internal/testing/devtest"
)

func TestMain(m *testing.M) { devtest.Main(m) }
