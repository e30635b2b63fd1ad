package server

import (
	"slices"
	"strings"

	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/grpc/reflection/grpc_reflection_v1alpha"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/security"
)

// rule decides whether caller may make one call. request is nil for streams.
type rule func(caller *session, request any) error

// rules lists every RPC that a client may call. Any other method, the internal
// peer service included, requires a node certificate.
var rules = map[string]rule{
	api.Log_Append_FullMethodName:       authorizeAppendRequest,
	api.Log_LookupKey_FullMethodName:    requireOnGroup(security.RoleRead),
	api.Log_LookupStream_FullMethodName: requireOnGroup(security.RoleRead),
	api.Log_CheckImport_FullMethodName:  authorizeImportCheck,
	api.Log_ListKeys_FullMethodName:     requireOnGroup(security.RoleRead),
	api.Log_Read_FullMethodName:         requireOnGroup(security.RoleRead),
	api.Log_FindOffset_FullMethodName:   requireOnGroup(security.RoleRead),
	api.Log_LinkRecord_FullMethodName:   requireOnGroup(security.RoleRead),
	api.Log_GetGroup_FullMethodName:     requireOnGroup(security.RoleRead),
	api.Log_Execute_FullMethodName:      authorizeCommand,

	// The handlers of these streams authorize each group that a message names.
	api.Log_AppendStream_FullMethodName: requireAnywhere(security.RoleWrite),
	api.Log_Upload_FullMethodName:       requireAnywhere(security.RoleWrite),
	api.Log_ReadRecord_FullMethodName:   requireAnywhere(security.RoleRead),
	api.Log_Subscribe_FullMethodName:    requireAnywhere(security.RoleRead),

	api.Cluster_ResolveGroups_FullMethodName:       authorizeLookup,
	api.Cluster_ListGroups_FullMethodName:          requireOnPrefix(security.RoleRead),
	api.Cluster_WatchRoutes_FullMethodName:         requireAnywhere(security.RoleRead), // See routeWatchStream.
	api.Cluster_GetClusterStatus_FullMethodName:    requireAnywhere(security.RoleRead),
	api.Cluster_GetOverview_FullMethodName:         requireAnywhere(security.RoleRead),
	api.Cluster_GetGroupOverview_FullMethodName:    requireOnGroup(security.RoleRead),
	api.Cluster_GetNodeStatus_FullMethodName:       requireAnywhere(security.RoleRead),
	api.Cluster_CreateGroups_FullMethodName:        authorizeCreation,
	api.Cluster_DeleteGroup_FullMethodName:         requireOnGroup(security.RoleAdmin),
	api.Cluster_MoveLeader_FullMethodName:          requireOnCluster(security.RoleAdmin),
	api.Cluster_MoveReplica_FullMethodName:         requireOnCluster(security.RoleAdmin),
	api.Cluster_SetReplicaCount_FullMethodName:     requireOnGroup(security.RoleAdmin),
	api.Cluster_Verify_FullMethodName:              requireOnPrefix(security.RoleAdmin),
	api.Cluster_RecoverGroup_FullMethodName:        requireOnGroup(security.RoleAdmin),
	api.Cluster_RecoverMeta_FullMethodName:         requireOnCluster(security.RoleAdmin),
	api.Cluster_Init_FullMethodName:                requireOnCluster(security.RoleAdmin),
	api.Cluster_SetDefaultRetention_FullMethodName: requireOnCluster(security.RoleAdmin),
	api.Cluster_SetNodeState_FullMethodName:        requireOnCluster(security.RoleAdmin),
	api.Cluster_OmitLostNode_FullMethodName:        requireOnCluster(security.RoleAdmin),
	api.Cluster_SetMaintenance_FullMethodName:      requireOnCluster(security.RoleAdmin),
	api.Cluster_CheckSafeToStop_FullMethodName:     requireOnCluster(security.RoleAdmin),

	api.Cluster_ListJobs_FullMethodName:     requireOnCluster(security.RoleRead),
	api.Cluster_ReportImport_FullMethodName: requireAnywhere(security.RoleWrite),
	api.Cluster_SetJob_FullMethodName:       requireOnCluster(security.RoleAdmin),

	api.Cluster_RevokeCertificate_FullMethodName:       requireOnCluster(security.RoleAdmin),
	api.Cluster_ListRevokedCertificates_FullMethodName: authorizeRevocationList,

	grpc_health_v1.Health_Check_FullMethodName:                                   allowEveryone,
	grpc_health_v1.Health_List_FullMethodName:                                    allowEveryone,
	grpc_health_v1.Health_Watch_FullMethodName:                                   requireAnywhere(security.RoleRead),
	grpc_reflection_v1.ServerReflection_ServerReflectionInfo_FullMethodName:      requireAnywhere(security.RoleRead),
	grpc_reflection_v1alpha.ServerReflection_ServerReflectionInfo_FullMethodName: requireAnywhere(security.RoleRead),
}

func authorizeRPC(caller *session, method string, request any) error {
	// Without TLS only the method tells a node from a client, and clients must not lock out placement.
	if caller.refusal != nil && (!caller.isOverLimit || !strings.HasPrefix(method, peerMethodPrefix) && !isControlMethod(method)) {
		return caller.refusal
	}
	if check, ok := rules[method]; ok {
		return check(caller, request)
	}
	return caller.identity.Authorize(security.RoleNode, "")
}

func allowEveryone(*session, any) error { return nil }

func requireAnywhere(role security.Role) rule {
	return func(caller *session, _ any) error { return caller.identity.AuthorizeAny(role) }
}

func requireOnCluster(role security.Role) rule {
	return func(caller *session, _ any) error { return caller.identity.Authorize(role, "") }
}

func requireOnPrefix(role security.Role) rule {
	return func(caller *session, request any) error {
		return caller.identity.Authorize(role, request.(interface{ GetPrefix() string }).GetPrefix())
	}
}

func requireOnGroup(role security.Role) rule {
	return func(caller *session, request any) error {
		return caller.authorizeGroup(role, request.(interface{ GetGroup() string }).GetGroup())
	}
}

func authorizeImportCheck(caller *session, request any) error {
	check, role := request.(*api.CheckImportRequest), security.RoleRead
	if check.RenewsRecords || slices.ContainsFunc(check.Files, func(query *api.ImportQuery) bool { return query.AddIdAtOffset != nil }) {
		role = security.RoleWrite
	}
	return caller.authorizeGroup(role, check.Group)
}

// requireOnGroups leaves the validation of names to placement, which reports it per name.
func requireOnGroups(role security.Role) rule {
	return func(caller *session, request any) error {
		for _, name := range request.(interface{ GetGroups() []string }).GetGroups() {
			if err := caller.identity.Authorize(role, name); err != nil {
				return err
			}
		}
		return caller.identity.AuthorizeAny(role)
	}
}

// authorizeLookup refuses only a request without a permitted name, because clients merge unrelated lookups. redactRoutes refuses the other names.
func authorizeLookup(caller *session, request any) error {
	err := caller.identity.AuthorizeAny(security.RoleRead)
	for _, name := range request.(*api.ResolveGroupsRequest).GetGroups() {
		if err = caller.identity.Authorize(security.RoleRead, name); err == nil {
			break
		}
	}
	return err
}

// redactRoutes replaces the route of each name that identity may not read with the refusal.
func redactRoutes(request *api.ResolveGroupsRequest, response *api.Routes, identity *security.Identity) {
	for i, name := range request.Groups {
		if err := identity.Authorize(security.RoleRead, name); err != nil {
			response.Routes[i] = &api.Route{Group: name, Error: api.AsError(err)}
		}
	}
}

// routeWatchStream authorizes the prefix of the WatchRoutes request that it receives.
type routeWatchStream struct{ *grpcCall }

func (s routeWatchStream) RecvMsg(request any) error {
	if err := s.grpcCall.RecvMsg(request); err != nil {
		return err
	}
	return requireOnPrefix(security.RoleRead)(getSession(s.ctx), request)
}

// authorizeCreation lets a writer's import supersede the earlier deletions of its groups.
func authorizeCreation(caller *session, request any) error {
	creation, _ := request.(*api.CreateGroupsRequest)
	if creation.GetExistingOnly() {
		return requireOnGroups(security.RoleWrite)(caller, request)
	}
	if creation.GetLike() != "" {
		if err := caller.authorizeGroup(security.RoleRead, creation.Like); err != nil {
			return err
		}
	}
	return requireOnGroups(security.RoleAdmin)(caller, request)
}

// authorizeRevocationList lets a reader's backup save the revocations, without the names of their holders.
func authorizeRevocationList(caller *session, request any) error {
	if list, _ := request.(*api.ListRevokedCertificatesRequest); list.GetOmitNames() {
		return caller.identity.AuthorizeAny(security.RoleRead)
	}
	return caller.identity.Authorize(security.RoleAdmin, "")
}

// authorizeAppend reserves a supplied time for admins, because it decides when retention drops the records.
func (s *session) authorizeAppend(group string, options *api.AppendOptions) error {
	if options != nil && options.RestoredTimeUnixMs != nil {
		return s.authorizeGroup(security.RoleAdmin, group)
	}
	return s.authorizeGroup(security.RoleWrite, group)
}

// authorizeAppendRequest also takes the api.UploadHeader of an HTTP append.
func authorizeAppendRequest(caller *session, request any) error {
	appendRequest := request.(interface {
		GetGroup() string
		GetOptions() *api.AppendOptions
	})
	return caller.authorizeAppend(appendRequest.GetGroup(), appendRequest.GetOptions())
}

// authorizeCommand reserves for admins the commands that can drop records which
// a cursor still needs, those with a restore_id, and any command that it does not know.
func authorizeCommand(caller *session, request any) error {
	command := request.(*api.CommandRequest)
	role := security.RoleAdmin
	if len(command.GetRestoreId()) > 0 {
		return caller.authorizeGroup(role, command.GetGroup())
	}
	switch kind := command.GetCommand().(type) {
	case *api.CommandRequest_SetCursor:
		return authorizeCursor(caller, command.GetGroup(), kind.SetCursor.GetName())
	case *api.CommandRequest_DeleteCursor:
		return authorizeCursor(caller, command.GetGroup(), kind.DeleteCursor.GetName())
	case *api.CommandRequest_Fence, *api.CommandRequest_Seal:
		role = security.RoleWrite
	case *api.CommandRequest_Truncate:
		if !command.GetTruncate().GetForce() {
			role = security.RoleWrite
		}
	}
	return caller.authorizeGroup(role, command.GetGroup())
}

// authorizeCursor lets a writer change any cursor, and a consumer only its own.
func authorizeCursor(caller *session, group, cursor string) error {
	if caller.authorizeGroup(security.RoleWrite, group) == nil {
		return nil
	}
	if err := caller.authorizeGroup(security.RoleConsume, group); err != nil || caller.identity.OwnsCursor(cursor) {
		return err
	}
	name := caller.identity.Name
	return api.Refusedf(api.Code_CODE_PERMISSION_DENIED, "consumer %q may change only the cursors %q and %q, not %.140q", name, name, name+".*", cursor)
}
