package command

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"allstop/internal/base/removal"
	"allstop/internal/exec/command/kernel"
	"allstop/internal/exec/command/supervisor"
)

// tmpfsVolume implements volume.
type tmpfsVolume struct {
	limits VolumeLimits
	// top is a handle of the top directory, and path leads to that handle.
	top  *os.File
	path string
	// diskParent is the directory below which moveToDisk puts the files.
	diskParent string

	mutex sync.Mutex
	// detachedMount is for the next supervisor that needs the volume. It is nil after moveToDisk, which sets diskPath.
	detachedMount *os.File
	diskPath      string
}

// checkVolumeSupport returns why commands on this host cannot have volumes, or nil.
func (p *linuxPlatform) checkVolumeSupport() error {
	switch {
	case !p.isIsolated():
		return errors.New("namespaces are unavailable")
	case !kernel.HasVersion(6, 6):
		return errors.New("tmpfs lacks extended attributes and O_DIRECT before Linux 6.6")
	}
	return nil
}

func (p *linuxPlatform) createVolume(limits VolumeLimits) (volume, error) {
	if !p.hasVolumes {
		return nil, nil
	}
	s, err := p.acquireSupervisor()
	if err != nil {
		return nil, err
	}
	reply, err := s.exchangeMessages(supervisor.Request{CreatesVolume: true})
	mount, takeErr := s.takeVolume(reply)
	if err = errors.Join(err, takeErr); err != nil {
		p.closeSupervisor(s)
		return nil, fmt.Errorf("create the tmpfs of a command: %w", err)
	}
	p.releaseSupervisor(s)
	top, err := kernel.OpenPath(kernel.GetHandlePath(mount) + "/.")
	if err != nil {
		mount.Close()
		return nil, err
	}
	return &tmpfsVolume{limits: limits, top: top, path: kernel.GetHandlePath(top), diskParent: p.directory, detachedMount: mount}, nil
}

// takeVolume returns the detached mount that accompanies reply, or nil if reply has none.
func (s *supervisorHandle) takeVolume(reply supervisor.Reply) (*os.File, error) {
	if !reply.HasVolume {
		return nil, nil
	}
	if mount := s.socket.TakeLastFile(); mount != nil {
		return mount, nil
	}
	return nil, fmt.Errorf("receive a mount: %w", unix.EMFILE)
}

// exchangePreparation sends request with streams, and with the volume that its paths refer to, which may be nil.
func (s *supervisorHandle) exchangePreparation(request *supervisor.PrepareRequest, files volume, streams []*os.File) (supervisor.Reply, error) {
	v, _ := files.(*tmpfsVolume)
	if v == nil {
		return s.exchangeMessages(supervisor.Request{Prepare: request}, streams...)
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if request.VolumePath, request.VolumeLimits = v.path, v.limits; v.diskPath != "" {
		request.RelocateVolume(v.diskPath)
		return s.exchangeMessages(supervisor.Request{Prepare: request}, streams...)
	}
	reply, err := s.exchangeMessages(supervisor.Request{Prepare: request}, append(slices.Clip(streams), v.detachedMount)...)
	mount, takeErr := s.takeVolume(reply)
	if mount != nil {
		v.detachedMount.Close()
		v.detachedMount = mount
	}
	return reply, errors.Join(err, takeErr)
}

func (v *tmpfsVolume) getPath() string { return v.path }

// moveToDisk switches to the copy even if that is incomplete, because the memory must be freed.
func (v *tmpfsVolume) moveToDisk() error {
	path, err := os.MkdirTemp(v.diskParent, "")
	if err != nil {
		return errors.Join(err, emptyDirectory(v.path))
	}
	top, err := kernel.OpenPath(path)
	if err != nil {
		return errors.Join(err, os.Remove(path), emptyDirectory(v.path))
	}
	defer top.Close()
	// An overlay leaves a directory without permissions, which cp cannot read.
	workPaths, _ := filepath.Glob(v.path + "/*-layers/work/work")
	for _, workPath := range workPaths {
		err = errors.Join(err, os.Chmod(workPath, 0o700))
	}
	copier := exec.Command("/bin/cp", "-a", "--", ".", path)
	copier.Dir = v.path
	if output, copyErr := copier.CombinedOutput(); copyErr != nil {
		err = fmt.Errorf("copy the files of a command to %s: %w: %.500s", path, copyErr, output)
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.detachedMount.Close()
	v.detachedMount, v.diskPath = nil, path
	return errors.Join(err, unix.Dup3(int(top.Fd()), int(v.top.Fd()), unix.O_CLOEXEC))
}

func (v *tmpfsVolume) close() {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	kernel.CloseFiles([]*os.File{v.top, v.detachedMount})
	if err := removal.RemoveTree(v.diskPath); err != nil {
		slog.Warn("cannot remove the directory of a command", "error", err)
	}
}
