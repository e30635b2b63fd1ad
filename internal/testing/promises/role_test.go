package promises

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
	"github.com/milvale/sidelog/internal/tools/history"
)

// roleRequest is one request in both protocols. In cursor, NAME is the caller and ID a unique number.
type roleRequest struct {
	requiredRole, method, path, cursor string
	call                               func(ctx context.Context, group *client.Group, cursor string) error
}

func getError[T any](_ T, err error) error { return err }

func setCursor(ctx context.Context, group *client.Group, cursor string) error {
	return getError(group.SetCursor(ctx, cursor, 0))
}

func deleteCursor(ctx context.Context, group *client.Group, cursor string) error {
	return getError(group.DeleteCursor(ctx, cursor))
}

var roleRequests = []roleRequest{
	{"read", http.MethodGet, "/records/0?consistency=follower", "", func(ctx context.Context, group *client.Group, _ string) error {
		return getError(group.Read(ctx, 0, client.ReadOptions{Follower: true}))
	}},
	{"read", http.MethodGet, "", "", func(ctx context.Context, group *client.Group, _ string) error {
		return getError(group.ListKeys(ctx, 0))
	}},
	{"consume", http.MethodPut, "/cursors/CURSOR?offset=0", "NAME", setCursor},
	{"consume", http.MethodDelete, "/cursors/CURSOR", "NAME.ID", deleteCursor},
	{"write", http.MethodPut, "/cursors/CURSOR?offset=0", "NAMEother", setCursor},
	{"write", http.MethodDelete, "/cursors/CURSOR", "other.NAME.ID", deleteCursor},
	{"write", http.MethodPost, "/records", "", func(ctx context.Context, group *client.Group, _ string) error {
		return getError(group.Append(ctx, nil))
	}},
	{"write", http.MethodPost, "/truncate?before=0", "", func(ctx context.Context, group *client.Group, _ string) error {
		return getError(group.Truncate(ctx, 0, false))
	}},
	{"admin", http.MethodPost, "/truncate?before=0&force", "", func(ctx context.Context, group *client.Group, _ string) error {
		return getError(group.Truncate(ctx, 0, true))
	}},
	{"admin", http.MethodPut, "/retention?max_age_ms=1000000000", "", func(ctx context.Context, group *client.Group, _ string) error {
		return getError(group.SetRetention(ctx, &api.Retention{}))
	}},
}

type roleRun struct {
	*run
	certDirectory string
	load          *load

	callMutex sync.Mutex
	roleHistory
}

func TestRolesAndRevocationsHoldUnderFaults(t *testing.T) {
	t.Parallel()
	runSeeds(t, func(t *testing.T, seed uint64) {
		r := &roleRun{certDirectory: t.TempDir(), roleHistory: roleHistory{revocations: map[string]history.Interval{}}}
		r.createCertificate(t, "create-ca")
		r.createCertificate(t, "create-node", "127.0.0.1")
		r.createCertificate(t, "create-client", "admin", "--role", "admin")
		r.run = startConfiguredRun(t, seed, devcluster.Config{NodeCount: 3, ExtraArgs: []string{"--cert-dir", r.certDirectory}, TLS: r.loadTLS(t, "admin")})
		r.commandEnvironment = []string{"SIDELOG_CERT_DIR=" + r.certDirectory}
		defer r.checkHistory()
		// The second name lacks only the prefix's separator.
		groups, err := r.client.CreateGroups(r.ctx, []string{grantedPrefix + "a", "publica"}, 3)
		require.NoError(t, err)
		for _, group := range groups {
			require.NoError(t, getError(group.Append(r.ctx, nil)))
		}
		r.load = r.newLoad()
		defer r.load.stop()
		for _, role := range roleNames {
			r.startCaller(role+"-user", role, groups)
		}
		startRevocableCaller := func(c *testClient) string {
			name := fmt.Sprint("revoked", len(r.revocations))
			r.startCaller(name, "write", groups)
			c.runLoad(time.Second)
			return name
		}
		r.newTestClient().injectFaults([]fault{
			crashFaults[0], crashFaults[1],
			{"revocation and restart of all", func(c *testClient, nodes []*devcluster.Node) {
				r.revokeCaller(startRevocableCaller(c))
				c.runLoad(time.Second)
				devtest.KillNodes(c.t, nodes...)
				devtest.StartNodes(c.t, nodes...)
			}},
			{"revocation while a node is down", func(c *testClient, nodes []*devcluster.Node) {
				name := startRevocableCaller(c)
				devtest.KillNodes(c.t, nodes[0])
				r.revokeCaller(name)
				devtest.StartNodes(c.t, nodes[0])
			}},
		}, *faultDuration)
		r.load.stop()

		for _, node := range r.cluster.Nodes {
			log, err := os.ReadFile(node.LogPath)
			require.NoError(t, err)
			r.auditLines = append(r.auditLines, regexp.MustCompile(`msg=audit .*request\.delete_cursor.*`).FindAllString(string(log), -1)...)
		}
		r.reportViolations("the access control", checkRoles(&r.roleHistory))
		status, err := groups[1].GetStatus(r.ctx, client.ReadOptions{})
		require.NoError(t, err)
		require.True(t, status.NextOffset == 1 && len(status.Cursors) == 0 && status.Retention.GetUseClusterDefault(), "a denied request changed %v", status)
		r.requireSuccesses("read", "consume", "write", "admin", "sidelog cert")
	})
}

func (r *roleRun) createCertificate(t *testing.T, args ...string) {
	output, err := exec.Command(devtest.GetBinary(t), append([]string{"cert", "--cert-dir", r.certDirectory}, args...)...).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func (r *roleRun) getCertificatePath(name, extension string) string {
	return filepath.Join(r.certDirectory, "client."+name+extension)
}

func (r *roleRun) loadTLS(t *testing.T, name string) *tls.Config {
	certificate, err := tls.LoadX509KeyPair(r.getCertificatePath(name, ".crt"), r.getCertificatePath(name, ".key"))
	require.NoError(t, err)
	authority, err := os.ReadFile(filepath.Join(r.certDirectory, "ca.crt"))
	require.NoError(t, err)
	config := &tls.Config{Certificates: []tls.Certificate{certificate}, RootCAs: x509.NewCertPool()}
	require.True(t, config.RootCAs.AppendCertsFromPEM(authority))
	return config
}

func (r *roleRun) revokeCaller(name string) {
	r.revocations[name] = r.requireCommand("cert", "revoke", r.getCertificatePath(name, ".crt")).Interval
}

// startCaller issues a certificate, and sends random requests with it on connections that stay open.
func (r *roleRun) startCaller(name, role string, groups []*client.Group) {
	r.createCertificate(r.t, "create-client", name, "--role", role+":"+grantedPrefix)
	webClient := &http.Client{Transport: &http.Transport{TLSClientConfig: r.loadTLS(r.t, name)}}
	r.t.Cleanup(webClient.CloseIdleConnections)
	goClient := devtest.NewClient(r.t, client.Config{Addresses: r.addresses, TLS: r.loadTLS(r.t, name)})
	grantedGroup, err := goClient.OpenGroup(r.ctx, groups[0].Name())
	require.NoError(r.t, err)

	r.load.startClients(2, groups, func(c *testClient, ctx context.Context, group *client.Group) {
		request := roleRequests[c.random.IntN(len(roleRequests))]
		cursor := strings.NewReplacer("NAME", name, "ID", fmt.Sprint(c.recordCount.Add(1))).Replace(request.cursor)
		call := roleCall{caller: name, role: role, requiredRole: request.requiredRole, group: group.Name()}
		path := group.Name() + strings.ReplaceAll(request.path, "CURSOR", cursor)
		if request.method == http.MethodDelete && group == groups[0] {
			call.auditText = "=" + cursor
			_ = setCursor(r.ctx, group, cursor)
			defer deleteCursor(r.ctx, group, cursor) //nolint:errcheck // It only keeps the group below its limit of cursors.
		}
		start := c.advanceClock()
		var err error
		switch {
		case c.random.IntN(2) == 0:
			call.request = request.method + " " + path
			httpRequest, _ := http.NewRequestWithContext(ctx, request.method, "https://"+c.chooseAddress()+"/v1/groups/"+path, nil)
			_, err = sendRequest(webClient, httpRequest)
		case group == groups[0]:
			call.request, err = "gRPC for "+request.method+" "+path, request.call(ctx, grantedGroup, cursor)
		default:
			call.request, err = "OpenGroup", getError(goClient.OpenGroup(ctx, group.Name()))
		}
		call.Interval, call.succeeded, call.isDenied = c.endInterval(start), err == nil, api.GetCode(err) == api.Code_CODE_PERMISSION_DENIED
		c.countResult(role, err)
		r.callMutex.Lock()
		defer r.callMutex.Unlock()
		r.calls = append(r.calls, call)
	})
}
