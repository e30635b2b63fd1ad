package backup

import (
	"encoding/hex"
	"strings"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/backup/backuppb"
)

const identityPrefix = "identity/"

// saveIdentity stores the identity from the last page of keys in its status. It replaces the
// leader's address, which no restore reads, because release 9e0eb49 refuses a manifest with a new field.
func saveIdentity(page *api.ListKeysResponse) {
	if page.IssuerToken != nil {
		content, _ := (&backuppb.LogIdentity{IssuerToken: *page.IssuerToken, LastRecordTerm: page.LastRecordTerm}).MarshalVT() // It has no field that can fail.
		page.Status.Leader = identityPrefix + hex.EncodeToString(content)
	}
}

// loadIdentity returns nil for a status that was saved by an earlier release or below cluster version 4.
func loadIdentity(saved *api.GroupStatus) *backuppb.LogIdentity {
	encoded, hasPrefix := strings.CutPrefix(saved.GetLeader(), identityPrefix)
	identity := &backuppb.LogIdentity{}
	if content, err := hex.DecodeString(encoded); !hasPrefix || err != nil || identity.UnmarshalVT(content) != nil {
		return nil
	}
	return identity
}

// isSavedGroup reports whether saved is a status of the group with groupID and issuerToken. Without an identity, the ID decides.
func isSavedGroup(saved *api.GroupStatus, groupID, issuerToken uint64) bool {
	identity := loadIdentity(saved)
	return saved.GetGroupId() == groupID && (identity == nil || identity.IssuerToken == issuerToken)
}
