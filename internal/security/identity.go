// Package security creates and loads certificates, and maps a verified
// certificate to the roles that it grants.
//
// A certificate carries its grants as URI subject alternative names of the form
// sidelog:ROLE:PREFIX, so nodes share no user database and authorization works
// without the meta group.
package security

import (
	"crypto/tls"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
)

// Role is a permission level. Each role includes the lower ones.
type Role int

// The roles, in increasing order. Only node certificates carry RoleNode.
const (
	RoleRead Role = iota + 1
	// RoleConsume adds moving and deleting the caller's own cursors; see Identity.OwnsCursor.
	RoleConsume
	RoleWrite
	RoleAdmin
	RoleNode
)

const (
	grantScheme          = "sidelog"
	cursorOwnerSeparator = "."
)

var roleNames = []string{RoleRead: "read", RoleConsume: "consume", RoleWrite: "write", RoleAdmin: "admin", RoleNode: "node"}

func (r Role) String() string { return roleNames[r] }

// Grant gives a role on every group whose name starts with Prefix.
type Grant struct {
	Role   Role
	Prefix string
}

// ParseGrant parses ROLE or ROLE:PREFIX.
func ParseGrant(text string) (Grant, error) {
	name, prefix, hasPrefix := strings.Cut(text, ":")
	role := Role(slices.Index(roleNames, name))
	if role < RoleRead {
		return Grant{}, fmt.Errorf("invalid role %q: expected read, consume, write or admin, optionally followed by :PREFIX", text)
	}
	if hasPrefix {
		if err := api.ValidateName("group prefix", prefix); err != nil {
			return Grant{}, err
		}
	}
	return Grant{Role: role, Prefix: prefix}, nil
}

func (g Grant) String() string {
	if g.Prefix == "" {
		return g.Role.String()
	}
	return g.Role.String() + ":" + g.Prefix
}

// Identity is the caller on one connection. The zero value is anonymous and has no role.
type Identity struct {
	Name   string
	Grants []Grant
	// Serial and Issuer identify the certificate in a RevocationList. They are empty without a certificate.
	Serial, Issuer string
	// NotAfter is the expiry time of the certificate's chain, or zero without a certificate.
	NotAfter time.Time
}

// NewUnrestrictedIdentity returns the identity of every caller of a node that runs without TLS.
func NewUnrestrictedIdentity() *Identity {
	return &Identity{Name: "unauthenticated", Grants: []Grant{{Role: RoleNode}}}
}

// GetIdentity returns the identity of the remote end of a completed handshake.
func GetIdentity(state tls.ConnectionState) *Identity {
	if len(state.VerifiedChains) == 0 {
		return &Identity{}
	}
	certificate := state.VerifiedChains[0][0]
	identity := &Identity{
		Name: certificate.Subject.CommonName, Serial: formatSerial(certificate), Issuer: formatIssuer(certificate),
		NotAfter: getChainExpiry(state.VerifiedChains),
	}
	for _, uri := range certificate.URIs {
		if grant, err := ParseGrant(uri.Opaque); err == nil && uri.Scheme == grantScheme {
			identity.Grants = append(identity.Grants, grant)
		}
	}
	return identity
}

// IsAnonymous reports whether the identity has no role at all.
func (i *Identity) IsAnonymous() bool { return len(i.Grants) == 0 }

// IsNode reports whether the identity may act as a peer.
func (i *Identity) IsNode() bool { return i.Authorize(RoleNode, "") == nil }

// OwnsCursor reports whether cursor is named NAME or NAME.SUFFIX after this identity.
// A name with a dot owns none, since it would overlap with a shorter name.
func (i *Identity) OwnsCursor(cursor string) bool {
	owner, _, _ := strings.Cut(cursor, cursorOwnerSeparator)
	return owner == i.Name
}

// Authorize checks for role on every group whose name starts with name. The
// empty name therefore requires a grant on the whole cluster.
func (i *Identity) Authorize(role Role, name string) error {
	for _, grant := range i.Grants {
		if grant.Role >= role && pb.HasNamePrefix(name, grant.Prefix) {
			return i.checkExpiry()
		}
	}
	if name == "" {
		return i.newDenial(role, "the whole cluster")
	}
	return i.newDenial(role, fmt.Sprintf("%.140q", name))
}

// AuthorizeAny checks for role on at least one prefix.
func (i *Identity) AuthorizeAny(role Role) error {
	if slices.ContainsFunc(i.Grants, func(grant Grant) bool { return grant.Role >= role }) {
		return i.checkExpiry()
	}
	return i.newDenial(role, "any group")
}

// checkExpiry refuses requests until ConnectionGuard closes the connection. The code is
// retriable, because the next connection may present a renewed certificate.
func (i *Identity) checkExpiry() error {
	if !i.NotAfter.IsZero() && time.Now().After(i.NotAfter) {
		return api.Refusedf(api.Code_CODE_UNAVAILABLE, "certificate %q of this connection, or its CA, expired at %s", i.Name, i.NotAfter.Format(time.RFC3339))
	}
	return nil
}

func (i *Identity) newDenial(role Role, scope string) error {
	if i.IsAnonymous() {
		return api.Refusedf(api.Code_CODE_PERMISSION_DENIED, "this node requires TLS and a client certificate from `sidelog cert create-client`")
	}
	return api.Refusedf(api.Code_CODE_PERMISSION_DENIED, "certificate %q with roles %v lacks the %s role on %s", i.Name, i.Grants, role, scope)
}
