package node

import (
	"context"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/admission"
	"github.com/milvale/sidelog/internal/memory"
)

// newBulkWindow leaves most of the memory for appends to the small ones.
func newBulkWindow(budget memory.Budget) *admission.Window {
	return admission.NewWindow(budget.GetShareBytes(memory.Appends) / 4)
}

// AdmitAppend waits until request may be passed to Append. The caller releases
// the permit, which is nil unless the request is a bulk inline append, with the response.
func (n *Node) AdmitAppend(ctx context.Context, request *api.AppendRequest) (*admission.Permit, error) {
	sizeBytes := 0
	for _, record := range request.Records {
		sizeBytes += len(record.GetData()) + len(record.GetMetadata())
	}
	if !api.IsBulk(sizeBytes, len(request.Records)) {
		return nil, nil
	}
	// Append refuses a request whose group is unknown.
	target, _ := n.resolveTarget(request)
	permit, err := n.bulkWindow.Acquire(ctx, target.GroupID, sizeBytes)
	if err != nil {
		return nil, api.Refusedf(api.Code_CODE_OVERLOADED, "node %s did not admit an append of %d bytes in time: %v", n.config.Address, sizeBytes, err)
	}
	return permit, nil
}
