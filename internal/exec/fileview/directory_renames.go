package fileview

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"allstop/internal/base/filestamp"
	"allstop/internal/base/filetree"
	"allstop/internal/base/pb"
	"allstop/internal/exec/intercept"
)

// An overlay without privileges cannot rename a directory of its lower layer. An action that cannot move to its client therefore gets an
// equal directory in the upper layer first. It still gets EXDEV if a descriptor or working directory would stay behind in the old one.

// prepareDirectoryRename precedes a call of thread tid with effect on e, which may be nil.
func (s *Session) prepareDirectoryRename(tid int, e *entry, effect intercept.Effect) error {
	const renameEffects = intercept.Reads | intercept.Relinks
	if e == nil || effect&renameEffects != renameEffects || e.fact.GetKind() != pb.FileKind_FILE_KIND_DIRECTORY ||
		!s.isActionPath(e) || !s.getActionOptions().HasNoFallback {
		return nil
	}
	if !filestamp.ReadStamp(getSandboxPath(tid, e.path)).IsDirectory() || isInUse(tid, e.path) {
		return nil
	}
	if err := s.useDescendants(tid, e); err != nil {
		return err
	}
	if err := s.moveToUpperLayer(tid, e.path); err != nil {
		return fmt.Errorf("it renames the directory %s, which the node cannot copy: %w", e.path, err)
	}
	return nil
}

// isInUse reports whether a process in the sandbox of thread tid has its working directory, or a descriptor, at or below directory.
func isInUse(tid int, directory string) bool {
	processPattern := getSandboxPath(tid, "/proc") + "/[0-9]*"
	workingDirectories, _ := filepath.Glob(processPattern + "/cwd") // The pattern is valid.
	descriptors, _ := filepath.Glob(processPattern + "/fd/*")
	return slices.ContainsFunc(append(workingDirectories, descriptors...), func(link string) bool {
		target, err := os.Readlink(link)
		return err == nil && filetree.IsWithin(target, directory)
	})
}

// useDescendants materializes all that is below directory, which has been listed.
func (s *Session) useDescendants(tid int, directory *entry) error {
	for _, listed := range directory.listing {
		child, err := s.usePath(tid, directory.path+"/"+listed.Name, intercept.Reads|intercept.Lists|intercept.Relinks)
		if err == nil && child != nil && child.parent == directory {
			err = s.useDescendants(tid, child)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *Session) moveToUpperLayer(tid int, name string) error {
	top, err := os.OpenRoot(getSandboxPath(tid, "/"))
	if err != nil {
		return err
	}
	defer top.Close()
	parent, err := top.OpenRoot("." + path.Dir(name))
	if err != nil {
		return err
	}
	defer parent.Close()
	// Another thread may have replaced an ancestor with a link to another mount, in which the agent must not use its privileges.
	topInfo, topErr := top.Stat(".")
	parentInfo, parentErr := parent.Stat(".")
	if err := errors.Join(topErr, parentErr); err != nil {
		return err
	} else if filestamp.NewStamp(topInfo).Device != filestamp.NewStamp(parentInfo).Device {
		return syscall.EXDEV
	}
	temporaryName := ".allstop-" + rand.Text()
	if err := s.moveTree(parent, path.Base(name), temporaryName); err != nil {
		return err
	}
	return parent.Rename(temporaryName, path.Base(name))
}

// moveTree renames source to target, which are relative to root. It creates each directory anew that the kernel cannot rename.
func (s *Session) moveTree(root *os.Root, source, target string) error {
	if err := root.Rename(source, target); !errors.Is(err, syscall.EXDEV) {
		return err
	}
	info, err := root.Lstat(source)
	if err != nil {
		return err
	}
	children, err := fs.ReadDir(root.FS(), source)
	if err == nil {
		err = root.Mkdir(target, 0o700)
	}
	for index := 0; index < len(children) && err == nil; index++ {
		err = s.moveTree(root, source+"/"+children[index].Name(), target+"/"+children[index].Name())
	}
	if sandbox := s.store.Sandbox; err == nil && sandbox.HasOwnAccount {
		err = root.Lchown(target, sandbox.UID, sandbox.GID)
	}
	if err != nil {
		return err
	}
	return errors.Join(root.Chmod(target, info.Mode()), root.Chtimes(target, time.Time{}, info.ModTime()), root.Remove(source))
}
