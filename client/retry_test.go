package client_test

import (
	"context"
	"crypto/tls"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

func TestRetriesThatCannotSucceedEndWithTheirCause(t *testing.T) {
	t.Parallel()
	f := startFixture(t, devcluster.Config{ExtraArgs: []string{"--max-subscriptions=1"}})
	ctx, cancel := context.WithTimeout(f.ctx, 40*time.Second)
	defer cancel()
	subscription := f.client.Subscribe()
	defer subscription.Close()
	groups := f.createGroups(4)
	for _, group := range groups {
		subscription.Add(group, 0)
	}
	t.Run("TLS to plaintext nodes", func(t *testing.T) {
		_, err := f.newClient(client.Config{TLS: &tls.Config{}}).GetClusterStatus(ctx)
		requireRefused(t, err, api.Code_CODE_PERMISSION_DENIED)
		require.ErrorContains(t, err, "does not use TLS")
		_, err = f.newClient(client.Config{TLS: &tls.Config{}}).OpenGroup(ctx, "g")
		requireRefused(t, err, api.Code_CODE_PERMISSION_DENIED)
		_, err = f.newClient(client.Config{TLS: &tls.Config{}}).Import(ctx, []client.ImportFile{{GroupName: "g", Path: "retry_test.go"}}, client.ImportOptions{})
		requireRefused(t, err, api.Code_CODE_PERMISSION_DENIED)
	})

	refused, err := subscription.Receive(ctx)
	require.NoError(t, err)
	requireRefused(t, refused.Err, api.Code_CODE_OVERLOADED)
	require.ErrorContains(t, refused.Err, "limit of 1 subscriptions")
	for _, group := range groups {
		if group != refused.Group {
			f.append(group, "record")
			event, err := subscription.Receive(ctx)
			require.NoError(t, err)
			require.NoError(t, event.Err)
			require.Same(t, group, event.Group)
		}
	}
}
