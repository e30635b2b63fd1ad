// Package records tests appends, reads, tails, links and retention, and bad input, on real processes.
package records

import (
	"testing"

	"github.com/milvale/sidelog/internal/testing/devtest"
)

func TestMain(m *testing.M) { devtest.Main(m) }
