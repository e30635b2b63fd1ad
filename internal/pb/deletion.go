package pb

import "github.com/milvale/sidelog/api"

// CheckDeletionVersion refuses a deletion that began at a catalog version below minVersion. Version 0 passes.
func CheckDeletionVersion(groupName string, version, minVersion uint64) *api.Error {
	if version == 0 || version >= minVersion {
		return nil
	}
	failure := api.Refusedf(api.Code_CODE_CONFLICT,
		"the deletion of group %q began at catalog version %d, and a creation superseded it at version %d: repeat the deletion if needed", groupName, version, minVersion)
	failure.Superseded = true
	return failure
}
