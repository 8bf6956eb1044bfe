//go:build linux

package security_test

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"allstop/internal/base/pb"
	"allstop/internal/net/identity"
	"allstop/internal/net/transport"
	"allstop/test/harness"
)

// listListeningAddresses returns the TCP addresses on which the process pid listens.
func listListeningAddresses(t *testing.T, pid int) (addresses []string) {
	const addressColumn, stateColumn, inodeColumn, listenState = 1, 3, 9, "0A"
	descriptors, err := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid))
	require.NoError(t, err)
	targets := map[string]bool{}
	for _, descriptor := range descriptors {
		target, _ := os.Readlink(descriptor)
		targets[target] = true
	}
	ipv6Table, _ := os.ReadFile("/proc/net/tcp6")
	for row := range strings.Lines(harness.ReadFile(t, "/proc/net/tcp") + string(ipv6Table)) {
		if columns := strings.Fields(row); columns[stateColumn] == listenState && targets["socket:["+columns[inodeColumn]+"]"] {
			host, portText, _ := strings.Cut(columns[addressColumn], ":")
			require.Equal(t, "0100007F", host, "a listener is not on 127.0.0.1")
			port, err := strconv.ParseUint(portText, 16, 16)
			require.NoError(t, err)
			addresses = append(addresses, fmt.Sprint("127.0.0.1:", port))
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(addresses)))
}

// dialTLS completes the client's part of a handshake with certificates, which may be empty.
func dialTLS(t *testing.T, address string, certificates ...tls.Certificate) *tls.Conn {
	protocol := fmt.Sprintf("allstop/%d/grpc", transport.ProtocolVersion)
	connection, err := tls.Dial("tcp", address, &tls.Config{InsecureSkipVerify: true, NextProtos: []string{protocol}, Certificates: certificates})
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	return connection
}

func (p *pool) getPresentedSerial(member harness.Member) string {
	return dialTLS(p.t, member.Address).ConnectionState().PeerCertificates[0].SerialNumber.Text(16)
}

// getHTTPStatus returns 0 if address does not answer in HTTP.
func getHTTPStatus(address, path string) int {
	response, err := (&http.Client{Timeout: harness.Timeout}).Get("http://" + address + path)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	return response.StatusCode
}

func TestOnlyHealthAndMetricsNeedNoCertificate(t *testing.T) {
	t.Parallel()
	p := startPool(t)
	p.submitIdleBuild(p.ConfigPath)
	authority := t.TempDir()
	harness.RunAllstop(t, "credentials", "create-authority", "--authority", authority).RequireSuccess(t)
	foreignPath := filepath.Join(authority, "node.pem")
	harness.RunAllstop(t, "credentials", "issue", "node", "node-0", "--authority", authority, "--output", foreignPath).RequireSuccess(t)
	foreign, err := tls.LoadX509KeyPair(foreignPath, foreignPath)
	require.NoError(t, err)
	for _, member := range p.ListMembers() {
		require.Equal(t, []string{member.Address}, listListeningAddresses(t, member.PID))
		require.Zero(t, getHTTPStatus(member.Address, "/metrics"))
		_, err := dialTLS(t, member.Address).Read(make([]byte, 1))
		require.ErrorContains(t, err, "certificate required")
		refusal, _ := io.ReadAll(dialTLS(t, member.Address, foreign))
		require.Contains(t, string(refusal), "another pool")
	}

	pid := p.startNode("watched", p.issueCredentials("node", "watched"), "--metrics", "127.0.0.1:0")
	addresses := listListeningAddresses(t, pid)
	require.Len(t, addresses, 2)
	addresses = slices.DeleteFunc(addresses, func(address string) bool { return getHTTPStatus(address, "/metrics") != http.StatusOK })
	require.Len(t, addresses, 1)
	harness.WaitUntil(t, "the node is healthy", func() bool { return getHTTPStatus(addresses[0], "/healthz") == http.StatusOK })
	for _, path := range []string{"/", "/debug/pprof/", "/debug/vars"} {
		require.Equal(t, http.StatusNotFound, getHTTPStatus(addresses[0], path), path)
	}
}

// listMethods returns the full name of every gRPC method in the schemas, by the name of its service.
func listMethods() map[string][]string {
	methods := map[string][]string{}
	protoregistry.GlobalFiles.RangeFilesByPackage("allstop.v1", func(file protoreflect.FileDescriptor) bool {
		for serviceIndex := range file.Services().Len() {
			service := file.Services().Get(serviceIndex)
			for index := range service.Methods().Len() {
				name := string(service.Name())
				methods[name] = append(methods[name], fmt.Sprintf("/%s/%s", service.FullName(), service.Methods().Get(index).Name()))
			}
		}
		return true
	})
	return methods
}

// The command line checks roles too, so this test speaks the protocol to show that the servers do.
func TestServersRefuseEveryMethodAndLaneToOtherRoles(t *testing.T) {
	t.Parallel()
	const controller, node, user, administrator = identity.RoleController, identity.RoleNode, identity.RoleUser, identity.RoleAdministrator
	p := startPool(t)
	controllerTarget := transport.Target{Address: p.controllerAddress, Role: controller}
	nodeTarget := transport.Target{Address: p.GetMember("node-0").Address, Role: node}
	type rule struct {
		server transport.Target
		roles  []identity.Role
	}
	clientRule, nodeSessionRule := rule{controllerTarget, []identity.Role{user, administrator}}, rule{controllerTarget, []identity.Role{node}}
	controllerRule, nodeRule := rule{controllerTarget, []identity.Role{controller}}, rule{nodeTarget, []identity.Role{node}}
	serviceRules := map[string]rule{
		"PoolService": clientRule, "BuildService": clientRule, "DebugService": clientRule, "ArtifactGatewayService": clientRule,
		"AdministrationService": {controllerTarget, []identity.Role{administrator}},
		"ArtifactStoreService":  {nodeTarget, []identity.Role{node, controller}},
		"PeerService":           {nodeTarget, []identity.Role{node, controller}},
		"ControllerService":     controllerRule,
		"ProfileGatewayService": {controllerTarget, []identity.Role{administrator}},
		"ProfileService":        {nodeTarget, []identity.Role{controller}},
		"StorageUseService":     {nodeTarget, []identity.Role{controller}},
		"RegenerationService":   nodeRule,
		"PublicationService":    {nodeTarget, []identity.Role{controller}},
		"LineageService":        nodeRule,
		"HandoverService":       nodeRule,
		"DepartureService":      nodeSessionRule,
		"ActionCacheService":    nodeRule,
		"DumpService":           clientRule,
		"ClientAgentService":    clientRule,
	}
	methodsByService := listMethods()
	serviceRules["NativeService"], serviceRules["NativeService of a node"] = clientRule, serviceRules["ProfileService"]
	methodsByService["NativeService of a node"] = methodsByService["NativeService"]
	laneRules := map[transport.Lane]rule{
		transport.LaneControl: nodeSessionRule, transport.LaneBulk: nodeSessionRule, transport.LaneRaft: controllerRule, transport.LanePeer: nodeRule,
	}
	for role, bundle := range map[identity.Role]string{
		controller:    harness.ReadFile(t, p.issueCredentials("controller", "other")),
		node:          harness.ReadFile(t, p.issueCredentials("node", "other")),
		user:          readBundle(t, p.issueCredentials("user", "other")),
		administrator: readBundle(t, p.ConfigPath),
	} {
		credentials, err := identity.ParseCredentials([]byte(bundle))
		require.NoError(t, err)
		dialer := transport.NewDialer(credentials)
		t.Cleanup(dialer.Close)
		for lane, rule := range laneRules {
			_, err := dialer.DialLink(t.Context(), rule.server, lane)
			if slices.Contains(rule.roles, role) {
				require.NoError(t, err, "%s on lane %s", role, lane)
			} else {
				require.ErrorIs(t, err, transport.ErrRefused, "%s on lane %s", role, lane)
			}
		}
		for service, methods := range methodsByService {
			require.Contains(t, serviceRules, service)
			if slices.Contains(serviceRules[service].roles, role) {
				continue
			}
			connection, err := dialer.GetConnection(serviceRules[service].server)
			require.NoError(t, err)
			for _, method := range methods {
				stream, err := connection.NewStream(harness.NewContext(t), &grpc.StreamDesc{ServerStreams: true}, method)
				require.NoError(t, err)
				_ = stream.SendMsg(&pb.Empty{}) // RecvMsg reports the status.
				err = stream.RecvMsg(&pb.Empty{})
				require.Equal(t, codes.PermissionDenied, status.Code(err), "%s calls %s: %v", role, method, err)
			}
		}
	}
}

func TestDebugAdapterListensOnlyForItsOwnUser(t *testing.T) {
	requireRefusal(t, harness.RunAllstop(t, "dap", "--listen", "0.0.0.0:0"), exitUsage, "not on loopback")
	adapter := harness.NewCommand(harness.NewContext(t), "dap", "--listen", "127.0.0.1:0")
	stdout, err := adapter.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, adapter.Start())
	t.Cleanup(func() {
		_ = adapter.Process.Kill()
		_ = adapter.Wait()
	})
	announcement, err := bufio.NewReader(stdout).ReadString('\n')
	require.NoError(t, err)
	address := strings.TrimSpace(strings.TrimPrefix(announcement, "Listening on"))

	const body = `{"seq": 1, "type": "request", "command": "initialize", "arguments": {}}`
	request := fmt.Sprintf("Content-Length: %d\r\n\r\n%s", len(body), body)
	exchangeLine := func(text string) string {
		connection, err := net.Dial("tcp", address)
		require.NoError(t, err)
		defer connection.Close()
		_, err = io.WriteString(connection, text)
		require.NoError(t, err)
		line, _ := bufio.NewReader(connection).ReadString('\n') // A refusal is a reset or a close.
		return line
	}
	require.Contains(t, exchangeLine(request), "Content-Length")
	require.Empty(t, exchangeLine("POST / HTTP/1.1\r\nHost: localhost\r\n"+request), "a web page's request")

	t.Run("another user", func(t *testing.T) {
		requireRoot(t)
		exchangeLineAs := func(uid uint32) string {
			const script = `exec 3<>"/dev/tcp/${0/://}" && echo connected && printf %s "$1" >&3 && head -n 1 <&3`
			client := exec.CommandContext(harness.NewContext(t), "bash", "-c", script, address, request)
			client.Dir, client.SysProcAttr = "/", &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: uid, Gid: uid}}
			return harness.RunCommand(t, client).Stdout
		}
		require.Contains(t, exchangeLineAs(0), "Content-Length")
		require.Equal(t, "connected\n", exchangeLineAs(65534))
	})
}
