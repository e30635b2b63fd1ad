package fuzz

import (
	"context"
	"errors"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/testing/slow"
)

const publicPackage, peerPackage = "sidelog.v1", "sidelog.internal"

// listMethods returns every method of every service in a protobuf package.
func listMethods(packageName protoreflect.FullName) (methods []protoreflect.MethodDescriptor) {
	protoregistry.GlobalFiles.RangeFilesByPackage(packageName, func(file protoreflect.FileDescriptor) bool {
		for serviceIndex := range file.Services().Len() {
			declared := file.Services().Get(serviceIndex).Methods()
			for index := range declared.Len() {
				methods = append(methods, declared.Get(index))
			}
		}
		return true
	})
	return methods
}

// drawMethod gives half of the calls to the methods that lead to entries.
func (g *generator) drawMethod(packageName protoreflect.FullName, writeNames ...protoreflect.Name) protoreflect.MethodDescriptor {
	methods := listMethods(packageName)
	if g.drawOneIn(2) {
		methods = slices.DeleteFunc(methods, func(method protoreflect.MethodDescriptor) bool { return !slices.Contains(writeNames, method.Name()) })
	}
	return drawElement(g, methods...)
}

func newMessage(t *testing.T, descriptor protoreflect.MessageDescriptor) proto.Message {
	messageType, err := protoregistry.GlobalTypes.FindMessageByName(descriptor.FullName())
	require.NoError(t, err)
	return messageType.New().Interface()
}

// callMethod sends generated requests, and returns the error that ended the call.
func (g *generator) callMethod(t *testing.T, method protoreflect.MethodDescriptor) error {
	requests := make([]proto.Message, 1)
	if method.IsStreamingClient() {
		requests = make([]proto.Message, g.drawIndex(5))
	}
	// This codec accepts invalid UTF-8, which a response may repeat. It must never reach another client.
	expectsValidText := method.ParentFile().Package() == publicPackage
	for index := range requests {
		requests[index] = newMessage(t, method.Input())
		g.fillMessage(requests[index].ProtoReflect(), 0)
		_, err := proto.Marshal(requests[index])
		expectsValidText = expectsValidText && err == nil
	}
	ctx, cancel := context.WithTimeout(t.Context(), callTimeout)
	defer cancel()
	name := "/" + string(method.Parent().FullName()) + "/" + string(method.Name())
	stream, err := g.conns[g.target].NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, name)
	if err != nil {
		return err
	}
	for _, request := range requests {
		_ = stream.SendMsg(request) // RecvMsg returns the error.
	}
	_ = stream.CloseSend()
	for {
		response := newMessage(t, method.Output())
		if err := stream.RecvMsg(response); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if _, err := proto.Marshal(response); expectsValidText {
			require.NoError(t, err, "a client in another language cannot decode the response of %s: %.900v", method.Name(), response)
		}
	}
}

func runPublicCalls(t *testing.T, c *cluster, input []byte) bool {
	g := c.prepareInput(t, input)
	for range g.drawTargets {
		method := g.drawMethod(publicPackage, "Append", "Upload", "Execute")
		err := g.callMethod(t, method)
		require.NotEqual(t, api.Code_CODE_INTERNAL, api.GetCode(err), "%s: %v", method.Name(), err)
	}
	c.requireNoHaltedReplica(t)
	return true
}

// runPeerCalls requires only that no call ends the process. A peer is trusted, and may for example remove any replica.
func runPeerCalls(t *testing.T, c *cluster, input []byte) bool {
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	route, err := c.createGroup(ctx)
	if err != nil {
		route = &api.Route{}
	}
	g := &generator{cluster: c, input: input, route: route}
	for range g.drawTargets {
		_ = g.callMethod(t, g.drawMethod(peerPackage, "Report", "RunActions"))
	}
	return err == nil
}

func FuzzPublicRPC(f *testing.F) { fuzzCluster(f, 2, runPublicCalls) }

func FuzzPeerRPC(f *testing.F) { fuzzCluster(f, 4, runPeerCalls) }

// The restart makes every node apply the entries and catalog records from its disk.
func TestNoRequestPoisonsTheCluster(t *testing.T) {
	slow.SkipIfShort(t)
	c := startCluster(t)
	defer c.close()
	c.initialize(t)
	// The catalog would repeat these texts to every client.
	_, err := c.getClient().Verify(t.Context(), &api.VerifyRequest{Prefix: "\xff"})
	require.ErrorContains(t, err, "UTF-8")
	_, err = c.getClient().RevokeCertificate(t.Context(), &api.RevokedCertificate{Serial: "1", Name: "\xff"})
	require.ErrorContains(t, err, "UTF-8")
	for seed := range byte(30) {
		runPublicCalls(t, c, generateInput(seed))
		if seed%5 == 0 {
			runHTTPRequests(t, c, generateInput(seed))
		}
	}
	c.stopNodes()
	c.startNodes()
	c.prepareInput(t, nil)
	waitUntil(t, func(check *assert.CollectT) {
		report, err := c.getClient().Verify(t.Context(), &api.VerifyRequest{})
		require.NoError(check, err)
		require.Empty(check, report.Errors)
	})
	c.requireNoHaltedReplica(t)
}
