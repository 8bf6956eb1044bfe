// Package outputdownload downloads the files that commands have written on the pool, and installs them in the build directory.
//
// A WriteTable accepts the changes of a verified run, which then count as present, so that dependents can start on the pool at once.
// A Group downloads the changes to the StagingArea meanwhile. WriteTable.InstallChanges renames them to their paths.
package outputdownload

import (
	"cmp"
	"context"
	"io/fs"
	"os"
	"sync"

	"allstop/internal/base/pb"
	"allstop/internal/base/wakeup"
	"allstop/internal/client"
)

const (
	ordinaryPriority = 0
	urgentPriority   = 1
)

// stagedChange is a change whose content, if it has any, is at stagingPath.
type stagedChange struct {
	*pb.FileFact
	stagingPath string
	// presentMode, unless nil, is that of the file on the disk, whose mode the run has not changed.
	presentMode *fs.FileMode
	// installed is the status of the entry that installEntry has moved to Path. It is nil unless OriginalPath is set.
	installed fs.FileInfo
}

// StagedChanges are the changes of one run, ready for installation.
type StagedChanges []stagedChange

// Group is the downloads of one edge or test, which share a priority. It is safe for concurrent use.
type Group struct {
	mutex     sync.Mutex
	downloads []*client.Download
	urgent    chan struct{}
}

// NewGroup returns a group with the ordinary priority.
func NewGroup() *Group { return &Group{urgent: make(chan struct{})} }

// GetUrgentChannel returns the channel that ExpediteDownloads closes.
func (g *Group) GetUrgentChannel() <-chan struct{} { return g.urgent }

// StageChanges downloads the content of changes. The caller must call RemoveFiles, also after an error.
func (g *Group) StageChanges(ctx context.Context, downloader *client.Downloader, area *StagingArea, changes []*pb.FileFact) (staged StagedChanges, err error) {
	var downloads []*client.Download
	g.mutex.Lock()
	priority := int64(ordinaryPriority)
	if wakeup.IsClosed(g.urgent) {
		priority = urgentPriority
	}
	for _, change := range changes {
		next := stagedChange{FileFact: change}
		if change.Kind == pb.FileKind_FILE_KIND_REGULAR || change.Kind == pb.FileKind_FILE_KIND_LINK {
			next.stagingPath = area.newPath()
		}
		if staged = append(staged, next); change.Kind == pb.FileKind_FILE_KIND_REGULAR && change.Artifact != nil {
			downloads = append(downloads, downloader.StartDownload(ctx, change.Artifact, next.stagingPath, priority))
		}
	}
	g.downloads = downloads
	g.mutex.Unlock()
	for _, change := range staged {
		if change.Kind == pb.FileKind_FILE_KIND_LINK {
			err = cmp.Or(err, change.createLink(change.stagingPath))
		} else if change.Kind == pb.FileKind_FILE_KIND_REGULAR && change.Artifact == nil {
			err = cmp.Or(err, os.WriteFile(change.stagingPath, change.Content, 0o600))
		}
	}
	for _, download := range downloads {
		err = cmp.Or(err, download.Wait())
	}
	return staged, err
}

// RemoveFiles removes what has not been installed. The end of the build removes whatever it cannot.
func (s StagedChanges) RemoveFiles() {
	for _, change := range s {
		if change.stagingPath != "" {
			_ = os.Remove(change.stagingPath)
		}
	}
}

// ExpediteDownloads moves the group's downloads ahead of others, and reports whether this is the first call.
func (g *Group) ExpediteDownloads() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if wakeup.IsClosed(g.urgent) {
		return false
	}
	close(g.urgent)
	for _, download := range g.downloads {
		download.SetPriority(urgentPriority)
	}
	return true
}
