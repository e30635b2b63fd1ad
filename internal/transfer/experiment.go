package transfer

import (
	"cmp"
	"encoding/json"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"

	"github.com/milvale/sidelog/api"
)

// Switches for comparing designs. The chain handles no failure.
var (
	experimentUploadCount  = getExperimentValue("X_UPLOADS")
	experimentWindowChunks = cmp.Or(getExperimentValue("X_FOLLOWER_WINDOW"), windowChunks)
	experimentReceiveMiB   = getExperimentValue("X_RECEIVE_MIB")
	experimentUsesChain    = getExperimentValue("X_CHAIN") != 0
)

func getExperimentValue(name string) int64 {
	value, _ := strconv.ParseInt(os.Getenv(name), 10, 64)
	return value
}

// makeChain reduces request to one random follower, which forwards to the others and reports SYNCED once they all have.
func makeChain(request StageRequest) StageRequest {
	if experimentUsesChain && len(request.Followers) > 0 {
		stores := slices.Clone(request.Followers)
		rand.Shuffle(len(stores), func(i, j int) { stores[i], stores[j] = stores[j], stores[i] })
		request.Followers, request.chainStores = stores[:1], stores[1:]
		request.Voters, request.FollowerQuorum = request.Followers, 1
	}
	return request
}

// encodeChain uses a field that an OFFER leaves empty.
func encodeChain(stores []uint64) *api.Error {
	encoded, _ := json.Marshal(stores)
	return &api.Error{Message: string(encoded)}
}

func decodeChain(field *api.Error) (stores []uint64) {
	_ = json.Unmarshal([]byte(field.GetMessage()), &stores)
	return stores
}
