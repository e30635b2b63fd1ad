package promises

import (
	"github.com/milvale/sidelog/internal/tools/history"
	"slices"
	"strings"
	"testing"
)

// roleNames is the table of docs/operations/security.md. Each role includes the earlier ones.
var roleNames = []string{"read", "consume", "write", "admin"}

// roleCall is one request with a certificate that has role on the groups that start with grantedPrefix.
type roleCall struct {
	history.Interval
	caller, role, requiredRole, group, request string
	isDenied, succeeded                        bool
	// auditText is set for a destructive request, and appears in no other request's audit line.
	auditText string
}

const grantedPrefix = "public."

type roleHistory struct {
	calls []roleCall
	// revocations holds, by caller, the call of `cert revoke`.
	revocations map[string]history.Interval
	// auditLines holds every node's audit log.
	auditLines []string
}

func checkRoles(h *roleHistory) (found violations) {
	for _, call := range h.calls {
		isGranted := strings.HasPrefix(call.group, grantedPrefix) && slices.Index(roleNames, call.role) >= slices.Index(roleNames, call.requiredRole)
		revocation, isRevoked := h.revocations[call.caller]
		found.require(isGranted || !call.succeeded, "role", "%+v succeeded", call)
		found.require(!isGranted || !call.isDenied || isRevoked && call.End > revocation.Start, "grant", "%+v was denied", call)
		found.require(!isRevoked || call.Start < revocation.End || !call.succeeded, "revocation", "%+v succeeded after revocation %v", call, revocation)
		if call.succeeded && call.auditText != "" {
			found.require(slices.ContainsFunc(h.auditLines, func(line string) bool {
				return strings.Contains(line, call.auditText+" ") && strings.Contains(line, " caller="+call.caller+" ")
			}), "audit", "no node logged %+v", call)
		}
	}
	return found
}

func TestCheckerReportsEachRoleViolation(t *testing.T) {
	checkBadHistories(t, func() *roleHistory {
		return &roleHistory{
			calls: []roleCall{
				{Interval: history.Interval{Start: 1, End: 2}, caller: "indexer", role: "consume", requiredRole: "consume", group: "public.a", succeeded: true, auditText: "=indexer.7"},
				{Interval: history.Interval{Start: 5, End: 6}, caller: "indexer", role: "consume", requiredRole: "read", group: "public.a", isDenied: true},
			},
			revocations: map[string]history.Interval{"indexer": {Start: 3, End: 4}},
			auditLines:  []string{"msg=audit caller=indexer name=indexer.7 result=ok"},
		}
	}, checkRoles, map[string]func(*roleHistory){
		"role/higher role": func(h *roleHistory) { h.calls[0].requiredRole = "write" },
		"role/other group": func(h *roleHistory) { h.calls[0].group = "private.a" },
		"grant":            func(h *roleHistory) { h.revocations = nil },
		"revocation":       func(h *roleHistory) { h.calls[1].succeeded = true },
		"audit":            func(h *roleHistory) { h.calls[0].caller = "other" },
	})
}
