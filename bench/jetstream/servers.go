package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/nats-io/nats-server/v2/server"
	"github.com/prometheus/procfs"

	"github.com/to-harbor/plimsoll/internal/cell/localcell"
)

const (
	serverCount = 3
	// serverConfigVariable makes this program run a server with that configuration file.
	serverConfigVariable = "JETSTREAM_SERVER_CONFIG"
	// With sync_interval always, a server syncs a message before it acknowledges it, as a node does.
	configFormat = `server_name: %q
listen: %q
max_pending: 512MB
jetstream { store_dir: %q, sync_interval: always }
cluster { name: bench, listen: %q, routes: [%s] }
`
)

func runServer(configPath string) error {
	settings, err := server.ProcessConfigFile(configPath)
	if err != nil {
		return err
	}
	running, err := server.NewServer(settings)
	if err != nil {
		return err
	}
	running.Start()
	running.WaitForShutdown()
	return nil
}

// serverSet is a cluster of server processes on loopback.
type serverSet struct {
	directory string
	// addresses has the client address of each server, by name.
	addresses map[string]string
	ports     []*localcell.Port
	commands  []*exec.Cmd
	processes []*localcell.Process
}

// startServers returns a set that must be closed, also after an error.
func startServers(parentDirectory string, cpuSets []string) (s *serverSet, err error) {
	s = &serverSet{addresses: map[string]string{}}
	executable, err := os.Executable()
	if err != nil {
		return s, err
	}
	if s.directory, err = os.MkdirTemp(parentDirectory, "jetstream-"); err != nil {
		return s, err
	}
	var routes []string
	for index := range 2 * serverCount {
		port, err := localcell.ReservePort()
		if err != nil {
			return s, err
		}
		if s.ports = append(s.ports, port); index >= serverCount {
			routes = append(routes, fmt.Sprintf("%q", "nats://"+port.Address))
		}
	}
	for index := range serverCount {
		name := fmt.Sprint("s", index)
		s.addresses[name] = s.ports[index].Address
		storePath := filepath.Join(s.directory, name)
		config := fmt.Appendf(nil, configFormat, name, s.addresses[name], storePath, s.ports[serverCount+index].Address, strings.Join(routes, ","))
		if err := os.WriteFile(storePath+".conf", config, 0o600); err != nil {
			return s, err
		}
		command := exec.Command(executable)
		if len(cpuSets) > 0 {
			command = exec.Command("taskset", "-c", cpuSets[index], executable)
		}
		command.Env, command.Stderr = append(os.Environ(), serverConfigVariable+"="+storePath+".conf"), os.Stderr
		process, err := localcell.StartProcess(command)
		if err != nil {
			return s, err
		}
		s.commands, s.processes = append(s.commands, command), append(s.processes, process)
	}
	return s, nil
}

func (s *serverSet) readCPUSeconds() (seconds float64, err error) {
	for _, command := range s.commands {
		process, err := procfs.NewProc(command.Process.Pid)
		if err != nil {
			return 0, err
		}
		status, err := process.Stat()
		if err != nil {
			return 0, err
		}
		seconds += status.CPUTime()
	}
	return seconds, nil
}

func (s *serverSet) close() (err error) {
	for index, command := range s.commands {
		err = errors.Join(err, command.Process.Kill())
		_ = s.processes[index].Wait() // It reports the signal.
	}
	for _, port := range s.ports {
		port.Release()
	}
	return errors.Join(err, os.RemoveAll(s.directory))
}
