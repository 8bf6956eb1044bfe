package security_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"allstop/internal/base/ids"
	"allstop/internal/client"
	"allstop/test/harness/e2e"
	"allstop/test/harness/randommessage"
)

// listUserMethods returns the methods of the services that a controller offers to users.
func listUserMethods(t *testing.T) (methods []protoreflect.MethodDescriptor) {
	for _, name := range []string{"ArtifactGateway", "Build", "Debug", "ClientAgent", "Dump", "Native", "Pool"} {
		service, err := protoregistry.GlobalFiles.FindDescriptorByName(protoreflect.FullName("allstop.v1." + name + "Service"))
		require.NoError(t, err)
		list := service.(protoreflect.ServiceDescriptor).Methods()
		for index := range list.Len() {
			methods = append(methods, list.Get(index))
		}
	}
	return methods
}

func newMessage(t *testing.T, descriptor protoreflect.MessageDescriptor) proto.Message {
	messageType, err := protoregistry.GlobalTypes.FindMessageByName(descriptor.FullName())
	require.NoError(t, err)
	return messageType.New().Interface()
}

// setBuild makes message and its parts name build, without which most handlers would refuse them at once.
func setBuild(message protoreflect.Message, build ids.Build) {
	if field := message.Descriptor().Fields().ByName("build"); field != nil && field.Kind() == protoreflect.Uint64Kind {
		message.Set(field, protoreflect.ValueOf(uint64(build)))
	}
	for field, value := range message.Range {
		if field.Message() != nil && !field.IsList() && !field.IsMap() {
			setBuild(value.Message(), build)
		}
	}
}

// callMethod ignores the outcome, since any error is a valid answer, and some methods stream until the call ends.
func callMethod(ctx context.Context, user *client.Client, method protoreflect.MethodDescriptor, requests []proto.Message, response proto.Message) {
	ctx, cancel := context.WithTimeout(ctx, 500*time.Millisecond)
	defer cancel()
	_ = user.CallPool(ctx, func(ctx context.Context, connection grpc.ClientConnInterface) error {
		description := &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}
		stream, err := connection.NewStream(ctx, description, fmt.Sprintf("/%s/%s", method.Parent().FullName(), method.Name()))
		if err != nil {
			return err
		}
		for _, request := range requests {
			_ = stream.SendMsg(request)
		}
		_ = stream.CloseSend()
		_ = stream.RecvMsg(response)
		return nil
	})
}

func TestGeneratedRequestsOfAUserLeaveThePoolRunning(t *testing.T) {
	t.Parallel()
	const requestCount = 60
	p := startPool(t)
	configPath := p.issueCredentials("user", "ada")
	config, err := client.LoadConfig(configPath)
	require.NoError(t, err)
	user, err := client.New(config)
	require.NoError(t, err)
	defer user.Close()
	buildName, _ := p.submitIdleBuild(configPath)
	build, err := client.ParseBuildID(buildName)
	require.NoError(t, err)

	random := rand.New(rand.NewPCG(1, 2))
	// The second round meets a build that has ended.
	for _, includesKill := range []bool{false, true} {
		var calls errgroup.Group
		calls.SetLimit(32)
		for range requestCount {
			for _, method := range listUserMethods(t) {
				if method.Name() == "KillBuild" && !includesKill {
					continue
				}
				var requests []proto.Message
				for len(requests) == 0 || method.IsStreamingClient() && random.IntN(3) > 0 {
					request := randommessage.Generate(random, newMessage(t, method.Input()))
					if requests = append(requests, request); random.IntN(4) > 0 {
						setBuild(request.ProtoReflect(), build)
					}
				}
				response := newMessage(t, method.Output())
				calls.Go(func() error {
					callMethod(t.Context(), user, method, requests, response)
					return nil
				})
			}
		}
		require.NoError(t, calls.Wait())
		for _, member := range p.ListMembers() {
			require.True(t, member.Running, "%s has exited", member.Name)
		}
		p.runAs(configPath, "kill", buildName)
	}
	e2e.RequireResult(t, "1", p.RunProgram("def main(): return 1"))
}
