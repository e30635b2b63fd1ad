package importtest

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/testing/clitest"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

const testBucket, testAccessKey, testSecretKey = "night", "test-access-key", "test-secret-key"

// objectServer is a SeaweedFS process on the loopback interface.
type objectServer struct {
	t      *testing.T
	client *s3.Client
	// environment makes a command use only this server.
	environment []string
}

func buildS3Environment(endpoint string) []string {
	return []string{
		"AWS_ENDPOINT_URL_S3=" + endpoint, "AWS_ACCESS_KEY_ID=" + testAccessKey, "AWS_SECRET_ACCESS_KEY=" + testSecretKey,
		"AWS_EC2_METADATA_DISABLED=true", "AWS_CONFIG_FILE=" + os.DevNull, "AWS_SHARED_CREDENTIALS_FILE=" + os.DevNull,
	}
}

func startObjectServer(t *testing.T) objectServer {
	binary, err := exec.LookPath("weed")
	if err != nil {
		devtest.SkipUnlessCI(t, "SeaweedFS (weed) is not on PATH")
	}
	require.NoError(t, err)
	directory, portFlags := t.TempDir(), []string{"s3.port", "s3.port.grpc", "master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port", "filer.port.grpc"}
	command := exec.Command(binary, "server", "-s3", "-dir=.", "-ip=127.0.0.1", "-master.peers=none", "-master.telemetry=false", "-s3.port.iceberg=0",
		"-volume.minFreeSpace=0", "-volume.max=100", "-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock")
	addresses := devtest.ReserveAddresses(t, len(portFlags))
	for index, address := range addresses {
		_, port, _ := net.SplitHostPort(address)
		command.Args = append(command.Args, fmt.Sprintf("-%s=%s", portFlags[index], port))
	}
	endpoint := "http://" + addresses[0]
	server := objectServer{t: t, environment: buildS3Environment(endpoint)}
	command.Dir, command.Env = directory, append([]string{"HOME=" + directory, "TMPDIR=" + directory}, server.environment...)
	clitest.Shell{T: t}.StartProcess(command)
	server.client = s3.New(s3.Options{
		BaseEndpoint: &endpoint, Region: "us-east-1", UsePathStyle: true, RetryMaxAttempts: 1,
		Credentials: credentials.NewStaticCredentialsProvider(testAccessKey, testSecretKey, ""),
	})
	clitest.WaitUntil(t, "SeaweedFS creates a bucket", func() bool {
		_, err := server.client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: new(testBucket)})
		return err == nil
	})
	return server
}

func (s objectServer) putObject(key, data string) {
	clitest.WaitUntil(s.t, "SeaweedFS stores "+key, func() bool {
		_, err := s.client.PutObject(s.t.Context(), &s3.PutObjectInput{Bucket: new(testBucket), Key: &key, Body: strings.NewReader(data)})
		return err == nil
	})
}

func TestImportFromS3(t *testing.T) {
	devtest.RunInParallel(t)
	server := startObjectServer(t)
	sh, _ := clitest.StartCluster(t, devcluster.Config{})
	sh.Environment = server.environment
	runTests(t, sh, map[string]func(fixture){"Objects": func(f fixture) {
		server, root := server, "s3://"+testBucket+"/"+f.group+"/"
		server.t = f.T
		for key, letter := range map[string]string{"in/a é+%20?#": "A", "in/sub/b": "B", "in/.hidden": "H", "c": "C", "d": "D"} {
			server.putObject(f.group+"/"+key, strings.Repeat(letter, f.sizeBytes))
		}
		for range 2 {
			f.requireManifestImport("ABC", root+"in/", root+"c=C")
		}
		require.Regexp(f.T, `(?m)^1\t.*\tsub/b\tj$`, f.Run("read", f.group, "--no-data"))
		f.requireManifestRefusal(`has the SHA-256`, "ABC", root+"d=X")
		f.requireManifestRefusal(`(?s)nothing was sent.*/e: .*does not exist`, "ABC", root+"d", root+"e")
		server.putObject(f.group+"/in/sub/b", strings.Repeat("X", f.sizeBytes))
		f.requireManifestRefusal(`sub/b.*has changed`, "ABC", root+"in/")
		_, err := server.client.DeleteObject(f.T.Context(), &s3.DeleteObjectInput{Bucket: new(testBucket), Key: new(f.group + "/c")})
		require.NoError(f.T, err)
		f.requireManifestImport("ABCD", root+"c=C", root+"d=D")
		f.Environment = append(f.Environment[:len(f.Environment):len(f.Environment)], "AWS_SECRET_ACCESS_KEY=wrong")
		f.requireManifestRefusal(`403`, "ABCD", root+"d")
	}})

	// The rate keeps the second object's upload running for two seconds.
	server.putObject("first", "A")
	server.putObject("changing", clitest.GenerateData(1, 1<<20+12345))
	importer, output := sh.Start("import", "g", "--create", "--json", "--rate=512KiB", "s3://night/first", "s3://night/changing")
	clitest.ReadLine(t, output)
	require.NoError(t, importer.Signal(syscall.SIGSTOP))
	server.putObject("changing", clitest.GenerateData(2, 1<<20+12345))
	require.NoError(t, importer.Signal(syscall.SIGCONT))
	require.Regexp(t, `"state":"failed".*changed during the import`, clitest.ReadLine(t, output))
	require.Error(t, clitest.WaitForExit(t, importer))
	require.Equal(t, "A\n", sh.Run("read", "g"))
}
