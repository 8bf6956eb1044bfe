package localcluster

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/net/identity"
	"allstop/internal/net/transport"
)

// TestMain lets the test binary stand in for the daemons, and for a process that owns a temporary cluster.
func TestMain(m *testing.M) {
	RunLauncherIfRequested()
	var err error
	switch role := append(os.Args, "")[1]; role {
	case "controller", "node":
		err = runFakeDaemon(role)
	case "owner":
		var configPath string
		if configPath, _, err = StartTemporary(context.Background(), 3, func(string) {}); err == nil {
			fmt.Println(configPath)
			time.Sleep(testTimeout)
		}
	default:
		os.Exit(m.Run())
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	// os.Exit(0) sleeps for a second under the race detector.
	syscall.Exit(0)
}

// runFakeDaemon listens as a real member does. A node registers late, by writing a file that holds its
// incarnation and pid; a controller lists every node with such a file as alive.
func runFakeDaemon(role string) error {
	flags := flag.NewFlagSet(role, flag.ContinueOnError)
	address, credentialsPath := flags.String("listen", "", ""), flags.String("credentials", "", "")
	dataDirectory := flags.String("data-directory", "", "")
	flags.Bool("bootstrap", false, "")
	for _, name := range []string{"controllers", "slots", "label", "freezer", "command-user", "isolation", "hide"} {
		flags.String(name, "", "")
	}
	if err := flags.Parse(os.Args[2:]); err != nil {
		return err
	}
	ctx, cancel := signal.NotifyContext(context.Background(), syscall.SIGTERM, syscall.SIGINT)
	defer cancel()
	credentials, err := identity.LoadCredentials(*credentialsPath)
	if err != nil {
		return err
	}
	server, err := transport.OpenServer(*address, credentials)
	if err != nil {
		return err
	}
	registry := fakeRegistry{directory: filepath.Dir(*dataDirectory)}
	if role == "controller" {
		pb.RegisterPoolServiceServer(server.GetRegistrar(), registry)
	} else {
		time.Sleep(50 * time.Millisecond)
		path := *dataDirectory + ".registration"
		content := fmt.Append(nil, rand.Uint64(), os.Getpid())
		if err := errors.Join(os.WriteFile(path+".new", content, 0o644), os.Rename(path+".new", path)); err != nil {
			return err
		}
	}
	defer fmt.Println("ended cleanly")
	return server.ServeConnections(ctx)
}

type fakeRegistry struct {
	pb.UnimplementedPoolServiceServer
	directory string
}

func readRegistration(dataDirectory string) (incarnation uint64, pid int, err error) {
	content, err := os.ReadFile(dataDirectory + ".registration")
	if err == nil {
		_, err = fmt.Sscan(string(content), &incarnation, &pid)
	}
	return incarnation, pid, err
}

func (r fakeRegistry) ListNodes(ctx context.Context, _ *pb.Empty) (*pb.NodeList, error) {
	if _, err := transport.RequireRole(ctx, identity.RoleAdministrator); err != nil {
		return nil, err
	}
	list := &pb.NodeList{}
	for index := range maximumTestNodeCount {
		name := fmt.Sprintf("node-%d", index)
		if incarnation, _, err := readRegistration(filepath.Join(r.directory, name)); err == nil {
			list.Nodes = append(list.Nodes, &pb.NodeStatus{
				Record: &pb.NodeRecord{Peer: &pb.Peer{Name: ids.Node(name), Incarnation: incarnation}},
				Health: pb.NodeHealth_NODE_HEALTH_ALIVE,
				Load:   &pb.NodeLoad{},
			})
		}
	}
	return list, nil
}
