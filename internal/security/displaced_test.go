package security_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/milvale/sidelog/internal/security"
)

func TestDisplacedGroupStaysWithItsOwner(t *testing.T) {
	for _, c := range []struct {
		prefix, name string
		isAllowed    bool
	}{
		{"team.", "team.displaced-2", false},
		{"team.d", "team.displaced-2", false},
		{"team.", "team.displaced-2.displaced-7", false},
		{"team.", "team.displaced-", false},
		{"team", "team.displaced-2", true},
		{"team.", "team.a.displaced-2", true},
		{"team.", "team.displaced-items", true},
		{"team.", "team.displaced-items.displaced-2", true},
		{"team.displaced-", "team.displaced-2", true},
	} {
		identity := &security.Identity{Grants: []security.Grant{{Role: security.RoleAdmin, Prefix: c.prefix}}}
		assert.Equal(t, c.isAllowed, identity.Authorize(security.RoleRead, c.name) == nil, "prefix %q, name %q", c.prefix, c.name)
	}
}
