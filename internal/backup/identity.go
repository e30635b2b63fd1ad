package backup

import (
	"encoding/hex"
	"slices"
	"strings"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/backup/backuppb"
)

const identityPrefix = "identity/"

// saveIdentity stores the identity from the last page of keys in its status. It replaces the
// leader's address, which no restore reads, because release 9e0eb49 refuses a generation file with a new field.
func saveIdentity(page *api.ListKeysResponse, catalogToken uint64) {
	identity := &backuppb.LogIdentity{
		IssuerToken: page.GetIssuerToken(), LastRecordTerm: page.LastRecordTerm, LeaderToken: findLeaderToken(page.LeaderHistory, page.Status.NextOffset),
		SuspendedRetention: page.SuspendedRetention,
	}
	if identity.IssuerToken == 0 {
		identity.CatalogToken = catalogToken
	}
	content, _ := identity.MarshalVT() // It has no field that can fail.
	page.Status.Leader = identityPrefix + hex.EncodeToString(content)
}

// findLeaderToken returns the token of the last offset before nextOffset, or 0 if history does not cover it.
func findLeaderToken(history *api.LeaderHistory, nextOffset uint64) uint32 {
	count, _ := slices.BinarySearch(history.GetFirstOffsets(), nextOffset)
	if count == 0 || count > len(history.Tokens) {
		return 0
	}
	return history.Tokens[count-1]
}

// loadIdentity returns nil for a status that was saved below cluster version 4.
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
