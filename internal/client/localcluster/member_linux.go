package localcluster

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"allstop/internal/net/identity"
)

// logTailSize bounds the part of a member's log that an error quotes.
const logTailSize = 2048

// member is one controller or node. It derives from cluster.json alone.
type member struct {
	cluster *cluster
	name    string
	role    identity.Role
	address string
	labels  map[string]string
}

func (c *cluster) listControllers() []*member {
	return c.listRole(identity.RoleController, c.ControllerPorts)
}

func (c *cluster) listNodes() []*member {
	nodes := c.listRole(identity.RoleNode, c.NodePorts)
	for index, node := range nodes {
		node.labels["os"] = [...]string{"linux", "linux", "windows", "macos"}[index%4]
	}
	return nodes
}

func (c *cluster) listMembers() []*member {
	return slices.Concat(c.listControllers(), c.listNodes())
}

func (c *cluster) listRole(role identity.Role, ports []int) []*member {
	members := make([]*member, len(ports))
	for index, port := range ports {
		members[index] = &member{
			cluster: c,
			name:    fmt.Sprintf("%s-%d", role, index),
			role:    role,
			address: fmt.Sprintf("127.0.0.1:%d", port),
			labels:  map[string]string{},
		}
	}
	return members
}

func (c *cluster) listControllerAddresses() []string {
	var addresses []string
	for _, controller := range c.listControllers() {
		addresses = append(addresses, controller.address)
	}
	return addresses
}

func (m *member) getDataPath() string {
	return filepath.Join(m.cluster.directory, "data", m.name)
}

func (m *member) getCredentialsPath() string {
	return filepath.Join(m.cluster.getAuthorityPath(), m.name+".pem")
}

func (m *member) getLogPath() string {
	return filepath.Join(m.cluster.directory, "logs", m.name+".log")
}

func (m *member) getProcessPath() string {
	return filepath.Join(m.cluster.directory, "processes", m.name)
}

// buildArguments returns the command line of the member's daemon, without the executable.
func (m *member) buildArguments() []string {
	c := m.cluster
	arguments := []string{string(m.role), "--listen", m.address,
		"--data-directory", m.getDataPath(), "--credentials", m.getCredentialsPath()}
	if m.role == identity.RoleController {
		var controllers []string
		for _, controller := range c.listControllers() {
			controllers = append(controllers, controller.name+"="+controller.address)
		}
		arguments = append(arguments, "--controllers", strings.Join(controllers, ","))
		if !c.Bootstrapped {
			arguments = append(arguments, "--bootstrap")
		}
		return arguments
	}
	// By default the nodes divide the processors between them.
	slots := cmp.Or(c.Slots, max(2, (runtime.NumCPU()+len(c.NodePorts)-1)/len(c.NodePorts)))
	arguments = append(arguments, "--controllers", strings.Join(c.listControllerAddresses(), ","), "--slots", strconv.Itoa(slots))
	for key, value := range m.labels {
		arguments = append(arguments, "--label", key+"="+value)
	}
	if c.Freezer != "" {
		arguments = append(arguments, "--freezer", c.Freezer)
	}
	// A local cluster is one user's own processes. Its commands may use that user's files, apart from the cluster's.
	arguments = append(arguments, "--isolation", "optional")
	for _, path := range []string{filepath.Dir(m.getDataPath()), filepath.Dir(m.getLogPath()), filepath.Dir(m.getProcessPath()),
		c.getAuthorityPath(), getConfigPath(c.directory)} {
		arguments = append(arguments, "--hide", path)
	}
	if os.Geteuid() == 0 {
		arguments = append(arguments, "--command-user", "root")
	}
	return arguments
}

// buildEnvironment limits a node to four times its share of the processors, unless GOMAXPROCS is set.
// Otherwise hundreds of runtimes would each keep caches and collector threads for every processor.
func (m *member) buildEnvironment() []string {
	if m.role != identity.RoleNode || os.Getenv("GOMAXPROCS") != "" {
		return os.Environ()
	}
	processorCount := max(2, min(runtime.NumCPU(), 4*runtime.NumCPU()/len(m.cluster.NodePorts)))
	return append(os.Environ(), "GOMAXPROCS="+strconv.Itoa(processorCount))
}

// describeLog returns the last lines of the member's log under a heading, for an error message.
func (m *member) describeLog() string {
	file, err := os.Open(m.getLogPath())
	if err != nil {
		return err.Error()
	}
	defer file.Close()
	// The seek fails if the whole log is shorter.
	_, seekErr := file.Seek(-logTailSize, io.SeekEnd)
	content, err := io.ReadAll(io.LimitReader(file, logTailSize))
	if err != nil {
		return err.Error()
	}
	tail := strings.TrimSpace(string(content))
	if _, wholeLines, found := strings.Cut(tail, "\n"); found && seekErr == nil {
		tail = wholeLines
	}
	return fmt.Sprintf("%s ends with:\n%s", m.getLogPath(), tail)
}
