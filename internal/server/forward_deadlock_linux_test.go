package server

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/memory"
	"github.com/milvale/sidelog/internal/security"
)

// pausedReader is empty, and blocks until its channel is closed.
type pausedReader <-chan struct{}

func (r pausedReader) Read([]byte) (int, error) {
	<-r
	return 0, io.EOF
}

func TestUploadsWithoutASizeThatNodesForwardToEachOtherAreSaved(t *testing.T) {
	t.Parallel()
	c := startBudgetCluster(t, "")
	for index, address := range c.Addresses() {
		c.createGroupLedBy(address, "g"+strconv.Itoa(index))
	}
	budget, err := memory.NewBudget(memory.MinBudgetBytes)
	require.NoError(t, err)
	poolBytes := newClientMemory("", budget).uploadPrefixes.MaxBulkBytes
	pause, resume := context.WithCancel(t.Context())
	defer resume()
	half := generateBytes(1, 150<<10)
	var appends errgroup.Group
	for index, address := range c.Addresses() {
		url := c.getURL(address, fmt.Sprintf("/v1/groups/g%d/records", (index+1)%len(c.Nodes)))
		for range poolBytes/(2*api.SideloadThresholdBytes) + 4 {
			appends.Go(func() error {
				response, err := c.newHTTPClient().Post(url, "", io.MultiReader(bytes.NewReader(half), pausedReader(pause.Done()), bytes.NewReader(half)))
				if err != nil {
					return err
				}
				defer response.Body.Close()
				if body, _ := io.ReadAll(response.Body); response.StatusCode != http.StatusOK {
					return fmt.Errorf("status %d: %s", response.StatusCode, body)
				}
				return nil
			})
		}
		waitUntil(t, func(check *assert.CollectT) {
			require.EqualValues(check, poolBytes, c.sumSeries(c.send("GET", address, "/metrics", nil).body, `sidelog_memory_used_bytes{pool="upload_prefixes"`))
		})
	}
	// These wait for the entry node's pool, and must hold nothing of the leader's meanwhile.
	for index, node := range c.Nodes {
		log := c.dialLog(node)
		for range 40 {
			upload := beginUpload(t, log, &api.UploadHeader{Group: "g" + strconv.Itoa((index+1)%len(c.Nodes))})
			upload.finish(nil)
			upload.commit()
			appends.Go(func() error {
				if err := upload.receiveError(); !errors.Is(err, io.EOF) {
					return err
				}
				return nil
			})
		}
	}
	resume()
	require.NoError(t, appends.Wait())
	c.requireBudgetHeld()
}

func TestEachHopWaitsForItsOwnPools(t *testing.T) {
	s := &server{clientMemory: newClientMemory("node", memory.Budget{})}
	sender := &session{identity: security.NewUnrestrictedIdentity(), origin: &origin{}}
	ctx := context.WithValue(t.Context(), sessionKey{}, sender)
	for _, requests := range []requestPools{s.clientMemory.ordinary, s.clientMemory.uploads} {
		var heldPoolNames []string
		for hopCount, values := range [][]string{nil, {sender.encodeOrigin(true)}, {sender.encodeOrigin(false)}} {
			call := s.clientMemory.newCall(ctx)
			call.requests = requests
			_, err := s.adoptOrigin(ctx, call, values)
			require.NoError(t, err)
			names := []string{call.requests.small.Name, call.requests.bulk.Name, call.uploadPrefixes.Name, call.responses.Name}
			if hopCount < 2 {
				names = append(names, call.routedAppends.Name)
			}
			for _, name := range names {
				require.NotContains(t, heldPoolNames, name)
			}
			heldPoolNames = append(heldPoolNames, names...)
		}
	}
}
