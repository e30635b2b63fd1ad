// Package security tests certificates, roles, revocation and the audit log, on real processes.
package security

import (
	"testing"

	"github.com/milvale/sidelog/internal/testing/devtest"
)

func TestMain(m *testing.M) { devtest.Main(m) }
